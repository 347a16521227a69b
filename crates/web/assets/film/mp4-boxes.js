// @ts-check
// Finds an MP4's boxes, and has mp4box parse and write them.

import { BoxParser, DataStream, ISOFile, Log, MP4BoxBuffer, createFile } from "../vendor/mp4box/mp4box.all.mjs";
import { ascii, joined, readExactly, viewOf } from "./container.js";

/** @import {File} from "./container.js" */
/** @typedef {{type: string, start: number, body: number, end: number}} Extent */
/** @typedef {{offset: number, size: number, dts: number, cts: number, duration: number, is_sync: boolean}} Sample */

/** Over a day of film. mp4box makes an entry for each sample that a table claims, however short the table is. */
export const SAMPLES_MAX = 5_000_000;
const HEADER_BYTES_MAX = 16;
/** mp4box sees only the boxes that playing needs. */
const PARENTS = ["moov", "trak", "edts", "mdia", "minf", "stbl", "mvex", "moof", "traf", "mfra"];
const LEAVES = "ftyp mvhd tkhd elst mdhd hdlr vmhd smhd dinf stsd stts ctts stss stsc stsz stco co64 mehd trex tfhd tfdt trun sidx tfra".split(" ");
/** Where the count of samples is, in the boxes whose size does not bound it. */
const COUNT_AT = new Map([["stsz", 8], ["trun", 4]]);

// Nothing about a file may reach the browser's log.
Log.error = Log.warn = Log.info = Log.debug = () => {};

/**
 * The box that begins at `start`, given its first bytes. `limit` is where its parent ends.
 * @type {(head: Uint8Array, start: number, limit: number) => Extent}
 */
function extentOf(head, start, limit) {
  const short = viewOf(head).getUint32(0);
  const isLong = short === 1;
  const size = isLong ? Number(viewOf(head).getBigUint64(8)) : short || limit - start;
  const body = start + (isLong ? 16 : 8);
  if (start + size < body) throw new Error("a box is shorter than its header");
  return { type: ascii(head.subarray(4, 8)), start, body, end: start + size };
}

/**
 * The file's outermost boxes, from `start` on. Only their headers are read.
 * @param {File} file
 * @param {number} start
 */
export async function* boxesFrom(file, start) {
  while (start + 8 <= file.size) {
    const box = extentOf(await file.read(start, start + HEADER_BYTES_MAX), start, file.size);
    yield box;
    start = box.end;
  }
}

/** @type {(type: string, body: Uint8Array[]) => Uint8Array<ArrayBuffer>} */
function boxed(type, body) {
  const box = joined([new Uint8Array(4), new TextEncoder().encode(type), ...body]);
  viewOf(box).setUint32(0, box.length);
  return box;
}

/**
 * The boxes in `bytes` that playing needs. Tables of samples are left out once `budget` is spent.
 * @type {(bytes: Uint8Array, budget: {samples: number}, depth: number) => Uint8Array[]}
 */
function needed(bytes, budget, depth) {
  const kept = [];
  for (let at = 0; at + 8 <= bytes.length && depth < PARENTS.length; ) {
    const { type, body, end } = extentOf(bytes.subarray(at), at, bytes.length);
    const content = bytes.subarray(body, end);
    const countAt = COUNT_AT.get(type);
    const count = countAt === undefined ? 0 : viewOf(content).getUint32(countAt);
    at = end;
    if (count > budget.samples) {
      // Uncompressed sound has a sample for each instant. Its track is then left out, but a fragment cannot be.
      if (type === "trun") throw new Error("a fragment has too many samples");
      continue;
    }
    budget.samples -= count;
    if (PARENTS.includes(type)) kept.push(boxed(type, needed(content, budget, depth + 1)));
    else if (LEAVES.includes(type)) kept.push(boxed(type, [content]));
  }
  return kept;
}

/**
 * Reads and parses these boxes. Each is a property of the result, by its type.
 * @param {File} file
 * @param {Extent[]} boxes
 * @returns {Promise<any>}
 */
export async function parsed(file, ...boxes) {
  const parts = [];
  for (const { start, end } of boxes) parts.push(...needed(await readExactly(file, start, end), { samples: SAMPLES_MAX }, 0));
  const movie = createFile();
  // Its own `appendBuffer` would go on to make an object for every sample (journal/films-in-a-browser.md).
  movie.checkBuffer(MP4BoxBuffer.fromArrayBuffer(joined(parts).buffer, 0));
  movie.parse();
  return movie;
}

/** @param {object} buffer */
const bytesOf = (buffer) => new Uint8Array(/** @type {ArrayBuffer} */ (buffer));

/**
 * What MediaSource takes first: a movie with this one track, and no samples.
 * @param {any} movie Its tables are emptied, so they must have been read.
 * @param {any} trak
 */
export function headerOf(movie, trak) {
  const { ftyp: Ftyp, moov: Moov } = /** @type {any} */ (BoxParser).box;
  const brands = Object.assign(new Ftyp(), { major_brand: "iso6", minor_version: 0, compatible_brands: ["iso6", "isom"] });
  const alone = new Moov();
  alone.addBox(movie.moov.mvhd);
  alone.addBox(trak);
  // Browsers differ in what they make of an edit list, so the player shifts the times itself.
  trak.boxes = trak.boxes.filter((/** @type {any} */ box) => box.type !== "edts");
  trak.samples = [];
  ISOFile.prototype.resetTables.call({ moov: alone });
  return bytesOf(ISOFile.writeInitializationSegment(brands, alone, 0, new Set([trak.tkhd.track_id])));
}

/**
 * A fragment with these samples of one track, whose bytes are `data`.
 * @type {(movie: any, id: number, samples: Sample[], data: Uint8Array[]) => Uint8Array<ArrayBuffer>}
 */
export function fragmentOf(movie, id, samples, data) {
  const moof = movie.createMoof(samples.map((sample) => ({ ...sample, track_id: id })));
  const [run] = moof.trafs[0].truns;
  // Only this version lets a frame be shown before the time at which it is decoded.
  run.version = 1;
  const stream = new DataStream();
  moof.write(stream);
  stream.adjustUint32(run.data_offset_position, moof.size + 8);
  return joined([bytesOf(stream.buffer), boxed("mdat", data)]);
}
