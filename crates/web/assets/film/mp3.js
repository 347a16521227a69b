// @ts-check
// MP3, which MediaSource takes as it is, except in Firefox. This only finds its length and the places to seek to.
//
// Its frames have no times, so a seek to the wrong byte plays the wrong words under the right time.
// A place is computed only where the rate is even. Otherwise the frames up to it are counted.

import { ascii, joined, lastBefore, viewOf } from "./container.js";
import { framesFrom, startOfSound } from "./mp3-frames.js";

/** @import {Container, File, Landmark, Segment, Track} from "./container.js" */
/** @import {Frame} from "./mp3-frames.js" */
/** @typedef {{isEven: boolean, seconds: number, bytes: number}} Summary */

/** @type {Track[]} */
const TRACKS = [{ id: 1, kind: "audio", type: "audio/mpeg" }];
const SUMMARY_HAS = { frames: 1, bytes: 2 };
/** A frame may need bytes of those before it. */
const LEAD_IN_SECONDS = 0.2;
/** How far into a file without a summary its rate is sampled. The later two only if it varies. */
const PROBES = [0.5, 0.9, 0.25, 0.7];
const SHORT_TAG_BYTES = 1 << 10;
const LANDMARK_SECONDS = 5;

/** @type {(file: File) => Promise<Container>} */
export async function openMp3(file) {
  const start = await startOfSound(file, 0);
  const { frames, contents } = await stretchAt(file, start);
  if (frames.length === 0) throw new Error("it is not layer III");
  if (ascii(contents[0]).includes("VBRI")) throw new Error("its summary is of a kind that is not known");
  const summary = summaryIn(contents[0], frames[0]);
  // The frame with the summary has no sound, and may have another rate than the rest.
  const [first, ...sample] = summary ? frames.slice(1) : frames;
  const end = frames[0].offset + (summary?.bytes ?? 0);
  // Files that were joined or cut short keep the summary of what they were.
  const fits = summary?.seconds && summary.bytes > 0 && end <= file.size && !(await hasSoundFrom(file, end));
  if (fits && summary.isEven) return byRate(file, first.offset, end, summary.seconds);
  // A summary also lists places, but only to a 256th of the file, which can be a minute.
  if (fits) return byCounting(file, first.offset, summary.seconds, true);

  const isEven = () => sample.every(({ kilobits }) => kilobits === first.kilobits);
  for (const [turn, share] of PROBES.entries()) {
    if (turn < 2 || !isEven()) sample.push(...(await stretchAt(file, Math.floor(first.offset + share * (file.size - first.offset)))).frames);
  }
  const size = file.size - first.offset;
  if (isEven()) return byRate(file, first.offset, file.size, size / (first.kilobits * 125));
  /** @param {"bytes" | "seconds"} name */
  const total = (name) => sample.reduce((sum, frame) => sum + frame[name], 0);
  return byCounting(file, first.offset, (size * total("seconds")) / total("bytes"), false);
}

/** The first few frames from `offset` on. @type {(file: File, offset: number) => Promise<{frames: Frame[], contents: Uint8Array[]}>} */
async function stretchAt(file, offset) {
  return (await framesFrom(file, offset).next()).value ?? { frames: [], contents: [] };
}

/** A short tag, or nothing, needs no fetch to tell. @type {(file: File, offset: number) => Promise<boolean>} */
async function hasSoundFrom(file, offset) {
  if (file.size - offset <= SHORT_TAG_BYTES) return false;
  return (await stretchAt(file, await startOfSound(file, offset))).frames.length > 0;
}

/** What an encoder may say of the whole file, in its first frame. @type {(content: Uint8Array, frame: Frame) => Summary | null} */
function summaryIn(content, frame) {
  const found = /Xing|Info/.exec(ascii(content.subarray(0, 48)));
  if (!found) return null;
  let at = found.index + 4;
  const next = () => viewOf(content).getUint32((at += 4) - 4);
  const flags = next();
  const seconds = flags & SUMMARY_HAS.frames ? next() * frame.seconds : 0;
  const bytes = flags & SUMMARY_HAS.bytes ? next() : 0;
  return { isEven: found[0] === "Info", seconds, bytes };
}

/** The time of each byte follows from its place. @type {(file: File, start: number, end: number, seconds: number) => Container} */
function byRate(file, start, end, seconds) {
  /** @param {number} time */
  function landmarkBefore(time) {
    const earlier = Math.max(0, Math.min(time, seconds) - LEAD_IN_SECONDS);
    return { seconds: earlier, offset: start + Math.floor((earlier / seconds) * (end - start)) };
  }
  return { tracks: TRACKS, choose: async () => seconds, landmarkBefore, segmentsFrom: (time) => segments(file, landmarkBefore(time), time, () => {}) };
}

/** Every time is exact, and a seek fetches all that lies before it. @type {(file: File, start: number, seconds: number, isLengthSure: boolean) => Container} */
function byCounting(file, start, seconds, isLengthSure) {
  /** @type {Landmark[]} */
  const landmarks = [{ seconds: 0, offset: start }];
  /** @param {Landmark} passed */
  const note = (passed) => passed.seconds >= landmarks[landmarks.length - 1].seconds + LANDMARK_SECONDS && landmarks.push(passed);
  return {
    tracks: TRACKS.map((track) => ({ ...track, isLengthGuessed: !isLengthSure })),
    choose: async () => seconds,
    landmarkBefore: (time) => lastBefore(landmarks, time),
    segmentsFrom: (time) => segments(file, lastBefore(landmarks, time), time, note),
  };
}

/**
 * Whole frames, from the stretch that holds `time` on. MediaSource may refuse the rest of a frame.
 * @type {(file: File, from: Landmark, time: number, onPassing: (place: Landmark) => unknown) => AsyncGenerator<Segment, void>}
 */
async function* segments(file, from, time, onPassing) {
  let [reached, hasBegun] = [from.seconds, false];
  /** The last stretch before `time`. It is played if the file ends sooner than was guessed. */
  let passed;
  for await (const { frames, contents } of framesFrom(file, from.offset)) {
    if (frames.length === 0) continue;
    onPassing({ seconds: reached, offset: frames[0].offset });
    /** @type {Segment} */
    const segment = { id: 1, bytes: joined(contents), shift: hasBegun ? undefined : reached };
    reached = frames.reduce((sum, frame) => sum + frame.seconds, reached);
    hasBegun = reached > time;
    passed = hasBegun ? undefined : segment;
    if (hasBegun) yield segment;
  }
  if (passed) yield passed;
}
