// @ts-check
// A worker that takes one stranger's film or sound apart, so that no such file can stall the page. demuxer.js is its other end.

import { ascii } from "./container.js";
import { openMp3 } from "./mp3.js";
import { openMp4 } from "./mp4.js";
import { openWebm } from "./webm.js";

/** @import {Container, File, Segment} from "./container.js" */

/** @type {[RegExp, (file: File) => Promise<Container>][]} By a file's first bytes. */
const CONTAINERS = [
  [/^....(ftyp|moov|mdat|wide|free)/s, openMp4],
  [/^\x1aE\xdf\xa3/, openWebm],
  [/^(ID3|\xff)/, openMp3],
];

/** @type {Container} */
let container;
/** @type {AsyncGenerator<Segment, void>} */
let segments;
/** @type {Map<number, {resolve: (bytes: Uint8Array<ArrayBuffer>) => void, reject: (error: Error) => void}>} */
const reads = new Map();
let lastRead = 0;

/** @type {File["read"]} */
const read = (from, to) =>
  new Promise((resolve, reject) => {
    reads.set(++lastRead, { resolve, reject });
    postMessage({ read: lastRead, from, to });
  });

/** @type {Record<string, (value: any) => unknown>} */
const answers = {
  async open(size) {
    const start = ascii(await read(0, 8));
    const open = CONTAINERS.find(([pattern]) => pattern.test(start))?.[1];
    if (!open) throw new Error("its container is not known");
    container = await open({ size, read });
    return container.tracks;
  },
  choose: (ids) => container.choose(ids),
  secondsLost: () => container.secondsLost?.() ?? 0,
  landmarkBefore: (seconds) => container.landmarkBefore(seconds),
  seek(seconds) {
    segments = container.segmentsFrom(seconds);
  },
  next: async () => (await segments.next()).value,
};

onmessage = async ({ data: { read, bytes, id, name, value } }) => {
  if (read) {
    if (bytes) reads.get(read)?.resolve(bytes);
    else reads.get(read)?.reject(new Error("the read was given up"));
    reads.delete(read);
    return;
  }
  try {
    const reply = /** @type {any} */ (await answers[name](value));
    postMessage({ id, reply }, { transfer: reply?.bytes ? [reply.bytes.buffer] : [] });
  } catch (error) {
    postMessage({ id, failure: String(error) });
  }
};
