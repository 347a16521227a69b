// @ts-check
// The frames of an MP3. Each says its own length, and no index says where they are.

import { ascii } from "./container.js";

/** @import {File} from "./container.js" */
/** @typedef {{offset: number, bytes: number, seconds: number, kilobits: number}} Frame */

/** Of layer III, by the numbers in a frame's header. */
const MPEG_1 = { kilobits: [0, 32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320], samplesAFrame: 1152, rates: [44_100, 48_000, 32_000] };
const MPEG_2 = { kilobits: [0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160], samplesAFrame: 576, rates: [22_050, 24_000, 16_000] };
const VERSIONS = [{ ...MPEG_2, rates: [11_025, 12_000, 8000] }, undefined, MPEG_2, MPEG_1];
const TAG_HEADER_BYTES = 10;
/** Two of the longest frames, and a header. */
const LOOKAHEAD_BYTES = 3 << 10;
const STRETCH_BYTES = 16 << 10;

/** The frame whose header is at `at`. `bytes` begin at `base` in the file. @type {(bytes: Uint8Array, at: number, base: number) => Frame | null} */
function frameAt(bytes, at, base) {
  if (bytes[at] !== 0xff || (bytes[at + 1] & 0xe6) !== 0xe2) return null;
  const version = VERSIONS[(bytes[at + 1] >> 3) & 3];
  const [kilobits, rate] = [version?.kilobits[bytes[at + 2] >> 4], version?.rates[(bytes[at + 2] >> 2) & 3]];
  if (!version || !kilobits || !rate) return null;
  const padding = (bytes[at + 2] >> 1) & 1;
  return { offset: base + at, bytes: Math.floor((version.samplesAFrame * kilobits * 125) / rate) + padding, seconds: version.samplesAFrame / rate, kilobits };
}

/** The length of the tag at `at`, or 0. @type {(bytes: Uint8Array, at: number) => number} */
function tagBytesAt(bytes, at) {
  const head = bytes.subarray(at, at + TAG_HEADER_BYTES);
  const isTag = head[0] === 0x49 && /^ID3[\x02-\x04]/.test(ascii(head)) && head.subarray(6).every((byte) => byte < 128);
  return isTag ? TAG_HEADER_BYTES + head.subarray(6).reduce((sum, byte) => sum * 128 + byte, 0) : 0;
}

/** Any two bytes may look like a header, so after other bytes only three frames in a row count. @type {(bytes: Uint8Array, at: number) => boolean} */
function beginsRun(bytes, at) {
  const first = frameAt(bytes, at, 0);
  const second = first && frameAt(bytes, first.offset + first.bytes, 0);
  const third = second && frameAt(bytes, second.offset + second.bytes, 0);
  return Boolean(third) && first?.seconds === second?.seconds && first?.seconds === third?.seconds;
}

/**
 * The whole frames from `offset` on, a stretch at a time, with their bytes. Tags and noise between them are left out.
 * @param {File} file
 * @param {number} offset
 * @returns {AsyncGenerator<{frames: Frame[], contents: Uint8Array[]}, void>}
 */
export async function* framesFrom(file, offset) {
  for (let isInStep = false; offset < file.size; ) {
    const bytes = await file.read(offset, offset + STRETCH_BYTES + LOOKAHEAD_BYTES);
    const [frames, contents] = [/** @type {Frame[]} */ ([]), /** @type {Uint8Array[]} */ ([])];
    let at = 0;
    while (at < Math.min(STRETCH_BYTES, bytes.length)) {
      /** @type {Frame | null} */
      const frame = isInStep || beginsRun(bytes, at) ? frameAt(bytes, at, offset) : null;
      isInStep = frame !== null;
      if (frame && at + frame.bytes <= bytes.length) {
        frames.push(frame);
        contents.push(bytes.subarray(at, at + frame.bytes));
      }
      at += frame?.bytes ?? (tagBytesAt(bytes, at) || 1);
    }
    offset += at;
    yield { frames, contents };
  }
}

/** Where the tags at `offset` end. @param {File} file @param {number} offset */
export async function startOfSound(file, offset) {
  for (let start = offset, tag; ; start += tag) {
    if (!(tag = tagBytesAt(await file.read(start, start + TAG_HEADER_BYTES), 0))) return start;
  }
}
