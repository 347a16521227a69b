// @ts-check
// MP3, which MediaSource takes as it is, except in Firefox. This only finds its length and the places to seek to.

import { ascii, readExactly, slices, viewOf } from "./container.js";

/** @import {Container, File} from "./container.js" */

const TAG_HEADER_BYTES = 10;
/** The first frame may hold a summary of the rest, which ends within this. */
const SUMMARY_BYTES = 160;
/** Of layer III, by the numbers in a frame's header. */
const MPEG_1 = { kilobits: [0, 32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320], samplesAFrame: 1152, rates: [44_100, 48_000, 32_000] };
const MPEG_2 = { kilobits: [0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160], samplesAFrame: 576, rates: [22_050, 24_000, 16_000] };
const VERSIONS = [{ ...MPEG_2, rates: [11_025, 12_000, 8000] }, undefined, MPEG_2, MPEG_1];
const SUMMARY_HAS = { frames: 1, bytes: 2, places: 4 };
const PLACES = 100;

/** Where the tags before the sound end. @param {File} file */
async function startOfSound(file) {
  for (let start = 0; ; ) {
    const head = await readExactly(file, start, start + TAG_HEADER_BYTES);
    if (ascii(head.subarray(0, 3)) !== "ID3") return start;
    start += TAG_HEADER_BYTES + head.subarray(6).reduce((sum, byte) => sum * 128 + byte, 0);
  }
}

/** @type {(file: File) => Promise<Container>} */
export async function openMp3(file) {
  const start = await startOfSound(file);
  const frame = await readExactly(file, start, start + SUMMARY_BYTES);
  const version = VERSIONS[(frame[1] >> 3) & 3];
  const kilobits = version?.kilobits[frame[2] >> 4];
  const rate = version?.rates[(frame[2] >> 2) & 3];
  if (frame[0] !== 0xff || (frame[1] & 0xe6) !== 0xe2 || !version || !kilobits || !rate) throw new Error("it is not layer III");

  const size = file.size - start;
  let seconds = size / (kilobits * 125);
  /** For each hundredth of the time, the share of the bytes that comes before it. */
  let shares = Array.from({ length: PLACES }, (_, at) => at / PLACES);
  const text = ascii(frame);
  if (text.includes("VBRI")) throw new Error("its summary is of a kind that is not known");
  // Only a file whose frames differ in size has this mark.
  const summary = text.indexOf("Xing");
  if (summary >= 0) {
    const flags = viewOf(frame).getUint32(summary + 4);
    if (!(flags & SUMMARY_HAS.frames && flags & SUMMARY_HAS.places)) throw new Error("its summary has no places");
    seconds = (viewOf(frame).getUint32(summary + 8) * version.samplesAFrame) / rate;
    const places = summary + (flags & SUMMARY_HAS.bytes ? 16 : 12);
    shares = Array.from(frame.subarray(places, places + PLACES), (place) => place / 256);
  }

  /** A decoder finds the next frame by itself. @param {number} time */
  function landmarkBefore(time) {
    const place = Math.max(0, Math.min(PLACES * (time / seconds), PLACES - 0.01));
    const before = shares[Math.floor(place)];
    const share = before + (place % 1) * ((shares[Math.floor(place) + 1] ?? 1) - before);
    return { seconds: Math.max(0, time), offset: start + (time > 0 ? Math.floor(share * size) : 0) };
  }

  return {
    tracks: [{ id: 1, kind: "audio", type: "audio/mpeg" }],
    choose: async () => seconds,
    landmarkBefore,
    async *segmentsFrom(time) {
      let shift = /** @type {number | undefined} */ (time);
      for await (const slice of slices(file, 1, landmarkBefore(time).offset)) {
        yield { ...slice, shift };
        shift = undefined;
      }
    },
  };
}
