// @ts-check
// The elements that a WebM is made of.

import { joined } from "./container.js";

/** Of Matroska's elements, from RFC 9559. */
export const ID = {
  segment: 0x18538067, seekHead: 0x114d9b74, seek: 0x4dbb, seekId: 0x53ab, seekPosition: 0x53ac,
  info: 0x1549a966, timestampScale: 0x2ad7b1, duration: 0x4489,
  tracks: 0x1654ae6b, trackEntry: 0xae, trackNumber: 0xd7, codecId: 0x86, flagEnabled: 0xb9, cluster: 0x1f43b675,
  cues: 0x1c53bb6b, cuePoint: 0xbb, cueTime: 0xb3, cuePositions: 0xb7, cueCluster: 0xf1,
  timestamp: 0xe7, simpleBlock: 0xa3, blockGroup: 0xa0, block: 0xa1, blockDuration: 0x9b, referenceBlock: 0xfb,
};
export const HEADER_BYTES_MAX = 12;

/** @param {Uint8Array} bytes */
export const unsigned = (bytes) => bytes.reduce((sum, byte) => sum * 256 + byte, 0);

/**
 * The element that begins at `start`, given its first bytes. Each of its two numbers says its own length in leading zeros.
 * @type {(head: Uint8Array, start: number) => {id: number, body: number, end: number}}
 */
export function extentOf(head, start) {
  const idLength = Math.clz32(head[0]) - 23;
  const sizeLength = Math.clz32(head[idLength]) - 23;
  if (idLength > 4 || sizeLength > 8) throw new Error("an element is malformed");
  const size = head.slice(idLength, idLength + sizeLength);
  size[0] &= 0xff >> sizeLength;
  const body = start + idLength + sizeLength;
  return { id: unsigned(head.subarray(0, idLength)), body, end: body + unsigned(size) };
}

/** The content of each child with this id. @type {(parent: Uint8Array | undefined, id: number) => Uint8Array[]} */
export function children(parent, id) {
  const found = [];
  for (let at = 0; parent && at < parent.length; ) {
    const child = extentOf(parent.subarray(at), at);
    if (child.id === id) found.push(parent.subarray(child.body, child.end));
    at = child.end;
  }
  return found;
}

/** @type {(parent: Uint8Array | undefined, id: number) => number} It is 0 if there is none. */
export const numberIn = (parent, id) => unsigned(children(parent, id)[0] ?? new Uint8Array());

/** @param {number} value */
export const fourBytes = (value) => Uint8Array.of(value >>> 24, value >>> 16, value >>> 8, value);

/** For an id of one byte. @type {(id: number, ...content: Uint8Array[]) => Uint8Array} */
export function element(id, ...content) {
  const size = content.reduce((sum, part) => sum + part.length, 0);
  return joined([Uint8Array.of(id), fourBytes(0x1000_0000 | size), ...content]);
}
