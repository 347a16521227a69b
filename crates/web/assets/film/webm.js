// @ts-check
// WebM, which MediaSource takes as it is. This only finds its codecs, its length and the places to seek to.

import { ascii, lastBefore, readExactly, slices, viewOf } from "./container.js";

/** @import {Container, File, Landmark} from "./container.js" */

/** Of Matroska's elements, from RFC 9559. */
const ID = {
  segment: 0x18538067, seekHead: 0x114d9b74, seek: 0x4dbb, seekId: 0x53ab, seekPosition: 0x53ac,
  info: 0x1549a966, timestampScale: 0x2ad7b1, duration: 0x4489,
  tracks: 0x1654ae6b, trackEntry: 0xae, codecId: 0x86, flagEnabled: 0xb9, cluster: 0x1f43b675,
  cues: 0x1c53bb6b, cuePoint: 0xbb, cueTime: 0xb3, cuePositions: 0xb7, cueCluster: 0xf1,
};
const CODECS = new Map([["V_VP8", "vp8"], ["V_VP9", "vp9"], ["V_AV1", "av01.0.04M.08"], ["A_OPUS", "opus"], ["A_VORBIS", "vorbis"]]);
const HEADER_BYTES_MAX = 12;
const NANOSECONDS_A_TICK = 1_000_000;

/** @param {Uint8Array} bytes */
const unsigned = (bytes) => bytes.reduce((sum, byte) => sum * 256 + byte, 0);

/**
 * The element that begins at `start`, given its first bytes. Each of its two numbers says its own length in leading zeros.
 * @type {(head: Uint8Array, start: number) => {id: number, body: number, end: number}}
 */
function extentOf(head, start) {
  const idLength = Math.clz32(head[0]) - 23;
  const sizeLength = Math.clz32(head[idLength]) - 23;
  if (idLength > 4 || sizeLength > 8) throw new Error("an element is malformed");
  const size = head.slice(idLength, idLength + sizeLength);
  size[0] &= 0xff >> sizeLength;
  const body = start + idLength + sizeLength;
  return { id: unsigned(head.subarray(0, idLength)), body, end: body + unsigned(size) };
}

/** The content of each child with this id. @type {(parent: Uint8Array | undefined, id: number) => Uint8Array[]} */
function children(parent, id) {
  const found = [];
  for (let at = 0; parent && at < parent.length; ) {
    const child = extentOf(parent.subarray(at), at);
    if (child.id === id) found.push(parent.subarray(child.body, child.end));
    at = child.end;
  }
  return found;
}

/** @type {(parent: Uint8Array | undefined, id: number) => number} It is 0 if there is none. */
const numberIn = (parent, id) => unsigned(children(parent, id)[0] ?? new Uint8Array());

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
      yield* slices(file, 1, lastBefore(landmarks, seconds).offset);
    },
  };
}
