// @ts-check
// What each kind of container gives the player. The others in this folder that know one run in worker.js.

/**
 * A file's verified bytes. `read` gives exactly what is asked for, or up to the end.
 * @typedef {{size: number, read: (from: number, to: number) => Promise<Uint8Array<ArrayBuffer>>}} File
 */

/**
 * One stream for the browser's MediaSource.
 * @typedef {object} Track
 * @property {number} id
 * @property {"video" | "audio"} kind
 * @property {string} type Its media type, with its codecs.
 * @property {boolean} [hidesSome] Whether the file has picture or sound that is not to be played: cut out, or switched off.
 * @property {boolean} [endsInFragments] Whether an edit list says where its fragments end, which Chromium's own player ignores.
 * @property {boolean} [isUncompressed] Whether it is plain sound, which no MediaSource takes.
 * @property {boolean} [isLengthGuessed]
 */

/**
 * Bytes to append for a track. `shift` is the seconds to add to the times in them, from now on.
 * @typedef {{id: number, bytes: Uint8Array<ArrayBuffer>, shift?: number}} Segment
 */

/**
 * A place where playing can begin.
 * @typedef {{seconds: number, offset: number}} Landmark
 */

/**
 * @typedef {object} Container
 * @property {Track[]} tracks Those that are switched on.
 * @property {(ids: number[]) => Promise<number | null>} choose Names the tracks to play. Gives the seconds that they last, if known.
 * @property {() => Promise<number>} [secondsLost] How much of the start is missing from its segments.
 * @property {(seconds: number) => Landmark} landmarkBefore
 * @property {(seconds: number) => AsyncGenerator<Segment, void>} segmentsFrom From the landmark before that time, headers first.
 */

/** No header, index or frame may take more memory than this. */
export const PART_BYTES_MAX = 64 << 20;

/** @type {(file: File, from: number, to: number) => ReturnType<File["read"]>} */
export async function readExactly(file, from, to) {
  if (!(from >= 0 && from <= to && to <= file.size)) throw new Error("a part lies outside the file");
  if (to - from > PART_BYTES_MAX) throw new Error("a part is too large");
  return file.read(from, to);
}

/** @type {(landmarks: Landmark[], seconds: number) => Landmark} The list is in order, and not empty. */
export const lastBefore = (landmarks, seconds) => landmarks.findLast((it) => it.seconds <= seconds) ?? landmarks[0];

/** @param {Uint8Array} bytes */
export const viewOf = (bytes) => new DataView(bytes.buffer, bytes.byteOffset, bytes.length);

/** @param {Uint8Array} bytes */
export const ascii = (bytes) => new TextDecoder("latin1").decode(bytes);

/** @param {Uint8Array[]} parts */
export function joined(parts) {
  const whole = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let at = 0;
  for (const part of parts) {
    whole.set(part, at);
    at += part.length;
  }
  return whole;
}
