// @ts-check
// A WebM's clusters, with each picture told to last until the next.
//
// Recordings of screens and calls have pauses in their picture. MediaSource takes such a pause for a hole,
// at which the picture freezes for good, or the sound is skipped.

import { joined, readExactly, viewOf } from "./container.js";
import { HEADER_BYTES_MAX, ID, children, element, extentOf, fourBytes, unsigned } from "./ebml.js";

/** @import {File} from "./container.js" */
/** @typedef {{id: number, body: Uint8Array}} Element */

const SLICE_BYTES = 32 << 10;
/** After so much sound with no further picture, the last one is passed on as it is. */
const HELD_BYTES_MAX = 4 << 20;
/** Its size is "unknown", since its blocks grow. It ends where the next begins. */
const CLUSTER_START = Uint8Array.of(...fourBytes(ID.cluster), 0x01, ...Array(7).fill(0xff));
const BLOCK_FLAGS = { key: 0x80, discardable: 0x01 };
const TO_THE_FRAME_BEFORE = element(ID.referenceBlock, Uint8Array.of(0xff));

/**
 * @param {File} file
 * @param {number} offset Where a cluster begins.
 * @param {number} pictureTrack Its number, or 0 for none.
 * @returns {AsyncGenerator<Uint8Array<ArrayBuffer>, void>}
 */
export async function* clustersFrom(file, offset, pictureTrack) {
  /** The last picture, which waits for the next. @type {{found: Element, time: number} | null} */
  let last = null;
  /** What comes before that picture, and what after. @type {Uint8Array[][]} */
  const [ready, held] = [[], []];
  let [clusterTime, heldBytes] = [0, 0];
  /** @param {number} ticks */
  const release = (ticks) => {
    if (last) ready.push(lasting(last.found, ticks));
    if (held.length > 0) ready.push(joined(held.splice(0)));
    [last, heldBytes] = [null, 0];
  };
  for await (const found of elementsFrom(file, offset)) {
    if (!found) {
      if (!last || heldBytes > HELD_BYTES_MAX) release(0);
      if (ready.length > 0) yield joined(ready.splice(0));
      continue;
    }
    if (found.id === ID.timestamp) clusterTime = unsigned(found.body);
    const block = found.id === ID.simpleBlock ? found.body : found.id === ID.blockGroup && children(found.body, ID.block)[0];
    // A block begins with its track's number, its time and its flags.
    if (block && pictureTrack > 0 && block[0] === (0x80 | pictureTrack)) {
      const time = clusterTime + viewOf(block).getInt16(1);
      release(time - (last?.time ?? time));
      last = { found, time };
    } else {
      held.push(found.id === ID.cluster ? CLUSTER_START : element(found.id, found.body));
      heldBytes += held[held.length - 1].length;
    }
  }
  release(0);
  if (ready.length > 0) yield joined(ready);
}

/** A picture's block, with its duration if that is known. @type {(found: Element, ticks: number) => Uint8Array} */
function lasting({ id, body }, ticks) {
  if (ticks <= 0 || (id === ID.blockGroup && children(body, ID.blockDuration).length > 0)) return element(id, body);
  const duration = element(ID.blockDuration, fourBytes(ticks));
  if (id === ID.blockGroup) return element(id, body, duration);
  // Only a group has a duration. There a key frame is one that refers to no other.
  const flags = body[3] & ~(BLOCK_FLAGS.key | BLOCK_FLAGS.discardable);
  const block = element(ID.block, body.subarray(0, 3), Uint8Array.of(flags), body.subarray(4));
  return element(ID.blockGroup, block, duration, ...(body[3] & BLOCK_FLAGS.key ? [] : [TO_THE_FRAME_BEFORE]));
}

/**
 * The start of each cluster, and its time and blocks. Null comes before each wait for more of the file.
 * @type {(file: File, offset: number) => AsyncGenerator<Element | null, void>}
 */
async function* elementsFrom(file, offset) {
  let [start, bytes] = [offset, new Uint8Array()];
  while (offset < file.size) {
    if (Math.min(offset + HEADER_BYTES_MAX, file.size) > start + bytes.length) {
      yield null;
      [start, bytes] = [offset, await file.read(offset, offset + SLICE_BYTES)];
    }
    const { id, body, end } = extentOf(bytes.subarray(offset - start), offset);
    if (id === ID.segment) throw new Error("another film follows it");
    // A recorder that was stopped leaves its last block unfinished.
    if (id !== ID.cluster && !(end <= file.size)) return;
    if (id === ID.cluster) yield { id, body: new Uint8Array() };
    else if ([ID.timestamp, ID.simpleBlock, ID.blockGroup].includes(id)) {
      const isHere = end <= start + bytes.length;
      if (!isHere) yield null;
      yield { id, body: isHere ? bytes.subarray(body - start, end - start) : await readExactly(file, body, end) };
    }
    offset = id === ID.cluster ? body : end;
  }
}
