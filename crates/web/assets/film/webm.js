// @ts-check
// WebM, which MediaSource takes almost as it is. This finds its codecs, its length and the places to seek to.

import { ascii, lastBefore, readExactly, viewOf } from "./container.js";
import { HEADER_BYTES_MAX, ID, children, extentOf, numberIn, unsigned } from "./ebml.js";
import { clustersFrom } from "./webm-clusters.js";

/** @import {Container, File, Landmark} from "./container.js" */

const CODECS = new Map([["V_VP8", "vp8"], ["V_VP9", "vp9"], ["V_AV1", "av01.0.04M.08"], ["A_OPUS", "opus"], ["A_VORBIS", "vorbis"]]);
const NANOSECONDS_A_TICK = 1_000_000;

/** @type {(file: File) => Promise<Container>} */
export async function openWebm(file) {
  /** @param {number} start */
  const elementAt = async (start) => extentOf(await file.read(start, start + HEADER_BYTES_MAX), start);
  const segment = await elementAt((await elementAt(0)).end);
  if (segment.id !== ID.segment) throw new Error("it has no segment");
  let firstCluster = segment.body;
  for (let next; (next = await elementAt(firstCluster)).id !== ID.cluster; ) firstCluster = next.end;
  const header = await readExactly(file, 0, firstCluster);
  /** @param {number} id */
  const part = (id) => children(header.subarray(segment.body), id)[0];

  const entries = children(part(ID.tracks), ID.trackEntry);
  const names = entries.map((entry) => ascii(children(entry, ID.codecId)[0]));
  // MediaSource takes the first track of each kind, whatever their switches say.
  const isAnyOff = entries.some((entry) => children(entry, ID.flagEnabled).some((flag) => unsigned(flag) === 0));
  if (isAnyOff || new Set(names.map((name) => name[0])).size < names.length) throw new Error("its tracks must be chosen from");
  const kind = names.some((name) => name.startsWith("V_")) ? "video" : "audio";
  const pictureTrack = numberIn(entries[names.findIndex((name) => name.startsWith("V_"))], ID.trackNumber);
  const type = `${kind}/webm; codecs="${names.map((name) => CODECS.get(name) ?? "none").join(",")}"`;
  const tickSeconds = (numberIn(part(ID.info), ID.timestampScale) || NANOSECONDS_A_TICK) / 1e9;
  /** @type {Landmark[]} */
  const landmarks = [{ seconds: 0, offset: firstCluster }];

  async function readCues() {
    const pointer = children(part(ID.seekHead), ID.seek).find((seek) => numberIn(seek, ID.seekId) === ID.cues);
    if (!pointer) return undefined;
    const { body, end } = await elementAt(segment.body + numberIn(pointer, ID.seekPosition));
    return readExactly(file, body, end);
  }

  return {
    tracks: [{ id: 1, kind, type }],
    async choose() {
      for (const point of children(part(ID.cues) ?? (await readCues()), ID.cuePoint)) {
        const offset = segment.body + numberIn(children(point, ID.cuePositions)[0], ID.cueCluster);
        if (offset > landmarks[landmarks.length - 1].offset) landmarks.push({ seconds: numberIn(point, ID.cueTime) * tickSeconds, offset });
      }
      const [ticks] = children(part(ID.info), ID.duration);
      return ticks ? tickSeconds * (ticks.length === 4 ? viewOf(ticks).getFloat32(0) : viewOf(ticks).getFloat64(0)) : null;
    },
    landmarkBefore: (seconds) => lastBefore(landmarks, seconds),
    async *segmentsFrom(seconds) {
      yield { id: 1, bytes: header.slice() };
      for await (const bytes of clustersFrom(file, lastBefore(landmarks, seconds).offset, pictureTrack)) yield { id: 1, bytes };
    },
  };
}
