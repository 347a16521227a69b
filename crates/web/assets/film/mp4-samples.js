// @ts-check
// Where an MP4's samples are, and when each plays: by its tables, or by its fragments.

import { lastBefore, readExactly, viewOf } from "./container.js";
import { boxesFrom, parsed } from "./mp4-boxes.js";

/** @import {File, Landmark} from "./container.js" */
/** @import {Sample} from "./mp4-boxes.js" */

const TFHD_HAS = { base: 0x1, duration: 0x8, size: 0x10, flags: 0x20, moofAsBase: 0x20000 };
const TRUN_HAS = { offset: 0x1, firstFlags: 0x4 };
const NOT_KEY = 0x10000;

/** One track's tables, unpacked into 25 bytes a sample. */
export class Table {
  /** @param {any} stbl */
  constructor({ stsz, stts, ctts, stss, stsc, stco, co64 }) {
    this.sizes = Uint32Array.from(stsz.sample_sizes);
    const count = (this.count = this.sizes.length);

    /** When each is decoded, and last when the track ends. */
    this.times = new Float64Array(count + 1);
    fillRuns(this.times.subarray(1), stts.sample_counts, stts.sample_deltas);
    for (let at = 1; at <= count; at++) this.times[at] += this.times[at - 1];

    this.delays = new Int32Array(count);
    if (ctts) fillRuns(this.delays, ctts.sample_counts, ctts.sample_offsets);

    this.keys = new Uint8Array(count).fill(stss ? 0 : 1);
    for (const number of stss?.sample_numbers ?? []) this.keys[number - 1] = 1;

    this.offsets = new Float64Array(count);
    const chunks = (stco ?? co64).chunk_offsets;
    let at = 0;
    for (let chunk = 0, run = 0; chunk < chunks.length; chunk++) {
      if (stsc.first_chunk[run + 1] === chunk + 1) run++;
      const end = Math.min(count, at + stsc.samples_per_chunk[run]);
      for (let offset = chunks[chunk]; at < end; offset += this.sizes[at++]) this.offsets[at] = offset;
    }
    if (at < count) throw new Error("some samples are in no chunk");
  }

  /** @type {(at: number) => Sample} */
  sample(at) {
    const dts = this.times[at];
    const duration = this.times[at + 1] - dts;
    return { offset: this.offsets[at], size: this.sizes[at], dts, cts: dts + this.delays[at], duration, is_sync: this.keys[at] === 1 };
  }

  /** The last key sample that is shown by `time`, or else the first sample. @param {number} time */
  keyBefore(time) {
    return Math.max(0, this.keys.findLastIndex((isKey, at) => isKey && this.times[at] + this.delays[at] <= time));
  }

  /** @param {number} first */
  *samplesFrom(first) {
    for (let at = first; at < this.count; at++) yield this.sample(at);
  }
}

/** @type {(target: Float64Array | Int32Array, counts: number[], values: number[]) => void} */
function fillRuns(target, counts, values) {
  let at = 0;
  counts.forEach((count, run) => target.fill(values[run], at, (at += count)));
}

/** The fragments that follow a movie's header, and what is known of their places. */
export class Fragments {
  /** @type {Landmark[]} In the times of the leading track. */
  #landmarks = [];
  /** @type {Map<number, Map<number, number>>} For a file without times in its fragments: by each landmark's offset, each track's. */
  #times = new Map();
  /** The seconds that they last, if the file says. @type {number | null} */
  seconds = null;

  /**
   * @param {File} file
   * @param {any} moov
   * @param {number} start Where the movie's header ends.
   * @param {{id: number, scale: number}} leader
   */
  constructor(file, moov, start, leader) {
    this.file = file;
    this.moov = moov;
    this.leader = leader;
    this.#landmarks.push({ seconds: -Infinity, offset: start });
  }

  /** Reads the index before the fragments, or else the one after them. A file may have neither. */
  async readIndex() {
    const { mvex, mvhd } = this.moov;
    this.seconds = mvex.mehd?.fragment_duration / mvhd.timescale || null;
    for await (const box of boxesFrom(this.file, this.#landmarks[0].offset)) {
      if (box.type === "moof" || box.type === "mdat") break;
      const sidx = box.type === "sidx" && (await parsed(this.file, box)).sidx;
      if (sidx && sidx.reference_ID === this.leader.id && sidx.references.length > 1) return this.#takeLeadingIndex(sidx, box.end);
    }
    await this.#readTrailingIndex();
  }

  /** @type {(sidx: any, end: number) => void} */
  #takeLeadingIndex(sidx, end) {
    let offset = end + sidx.first_offset;
    let seconds = sidx.earliest_presentation_time / sidx.timescale;
    for (const { referenced_size, subsegment_duration, starts_with_SAP } of sidx.references) {
      if (starts_with_SAP) this.#note({ seconds, offset });
      offset += referenced_size;
      seconds += subsegment_duration / sidx.timescale;
    }
    this.seconds ??= seconds;
  }

  async #readTrailingIndex() {
    const { file, leader } = this;
    const ending = viewOf(await readExactly(file, file.size - 12, file.size));
    if (ending.getUint32(0) !== 0x6d66726f /* "mfro" */) return;
    const start = file.size - ending.getUint32(8);
    const { mfra } = await parsed(file, { type: "mfra", start, body: start + 8, end: file.size });
    const entries = mfra.tfras.find((/** @type {any} */ it) => it.track_ID === leader.id)?.entries ?? [];
    for (const { time, moof_offset } of entries) this.#note({ seconds: time / leader.scale, offset: moof_offset });
    // The last fragment adds its own length once it has come.
    if (entries.length > 1) this.seconds ??= entries.at(-1).time / leader.scale;
  }

  /** @param {Landmark} landmark */
  #note(landmark) {
    const last = this.#landmarks[this.#landmarks.length - 1];
    if (landmark.offset > last.offset && landmark.seconds > last.seconds) this.#landmarks.push(landmark);
  }

  /** @param {number} seconds */
  landmarkBefore(seconds) {
    return lastBefore(this.#landmarks, seconds);
  }

  /**
   * Each fragment's samples, by their track's id.
   * @param {number} offset A landmark's.
   * @param {Map<number, number>} firstTimes When each track's first fragment begins.
   */
  async *from(offset, firstTimes) {
    const times = new Map(this.#times.get(offset) ?? firstTimes);
    for await (const box of boxesFrom(this.file, offset)) {
      if (box.type !== "moof") continue;
      const before = new Map(times);
      const [moof] = (await parsed(this.file, box)).moofs;
      const samples = samplesOf(moof, box.start, this.moov.mvex.trexs, times);
      const first = samples.get(this.leader.id)?.[0];
      if (first?.is_sync) this.#note({ seconds: first.cts / this.leader.scale, offset: box.start });
      if (!moof.trafs.every((/** @type {any} */ it) => it.tfdt)) this.#times.set(box.start, before);
      yield samples;
    }
  }
}

/**
 * As ISO/IEC 14496-12, 8.8 says. `times` has when each track's last fragment ended, and is brought up to date.
 * @type {(moof: any, start: number, trexs: any[], times: Map<number, number>) => Map<number, Sample[]>}
 */
function samplesOf(moof, start, trexs, times) {
  const tracks = new Map();
  let offset = start;
  for (const { tfhd, tfdt, truns } of moof.trafs) {
    const id = tfhd.track_id;
    const trex = trexs.find((it) => it.track_id === id);
    /** @param {"duration" | "size" | "flags"} name */
    const usual = (name) => (tfhd.flags & TFHD_HAS[name] ? tfhd : trex)[`default_sample_${name}`];
    if (tfhd.flags & TFHD_HAS.base) offset = tfhd.base_data_offset;
    else if (tfhd.flags & TFHD_HAS.moofAsBase) offset = start;
    const base = offset;
    const samples = tracks.get(id) ?? [];
    let dts = tfdt?.baseMediaDecodeTime ?? times.get(id) ?? 0;
    for (const run of truns ?? []) {
      if (run.flags & TRUN_HAS.offset) offset = base + run.data_offset;
      for (let at = 0; at < run.sample_count; at++) {
        const flags = at === 0 && run.flags & TRUN_HAS.firstFlags ? run.first_sample_flags : (run.sample_flags[at] ?? usual("flags"));
        const size = run.sample_size[at] ?? usual("size");
        const duration = run.sample_duration[at] ?? usual("duration");
        // Writers put negative delays into the version that has none.
        const cts = dts + (run.sample_composition_time_offset[at] | 0);
        samples.push({ offset, size, dts, cts, duration, is_sync: !(flags & NOT_KEY) });
        offset += size;
        dts += duration;
      }
    }
    times.set(id, dts);
    tracks.set(id, samples);
  }
  return tracks;
}
