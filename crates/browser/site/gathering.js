// @ts-check
// Passes one save's bytes to saver.js, which gathers them for the browser's download.
// It notes where the content lies among them, so that a passphrase that comes late can still keep it.

import { Failure } from "../../web/assets/failure.js";
import { Helper } from "./helper.js";

/** @typedef {{start: number, end: number, at: number}} Run A range of the content, and where it begins in the download. */

const BATCH_BYTES = 1 << 20;
/** A save takes this much memory, or twice that in Firefox, before the rest goes to the disk. */
export const SAVE_MEMORY_BYTES = 128 << 20;
export const NO_ROOM = new Failure("no-room-for-file");

export class Gathering {
  /** How many bytes it has been given. */
  size = 0;
  #batch = new Uint8Array(BATCH_BYTES);
  #filled = 0;
  /** @type {Run[]} */
  #runs = [];
  /** The saver answers one message at a time. @type {Promise<unknown>} */
  #turn;
  #saver;
  #onFull;

  /** @param {MessagePort} page @param {{name: string, size: number, isKept: boolean}} task @param {() => void} onFull */
  constructor(page, task, onFull) {
    this.#saver = new Helper(page, { helper: "saver", ...task });
    this.#onFull = onFull;
    this.#turn = this.#saver.ready;
    this.ready = this.#inTurn(async () => {});
  }

  /** `content` is the range of the content with which `bytes` end. @type {(bytes: Uint8Array, content?: [number, number]) => Promise<void>} */
  add(bytes, content) {
    return this.#inTurn(async () => {
      for (let rest = bytes; rest.length > 0; ) {
        const part = rest.subarray(0, BATCH_BYTES - this.#filled);
        this.#batch.set(part, this.#filled);
        rest = rest.subarray(part.length);
        this.#filled = (this.#filled + part.length) % BATCH_BYTES;
        if (this.#filled === 0) await this.#saver.exchange(this.#batch.slice());
      }
      this.size += bytes.length;
      if (content) this.#note(...content);
    });
  }

  /** Hands the file to the browser. Says whether `handOverAgain` can repeat that. */
  handOver() {
    return this.#inTurn(async () => {
      await this.#saver.exchange(this.#batch.slice(0, this.#filled));
      [this.#batch, this.#runs] = [new Uint8Array(), []];
      return (await this.#saver.exchange(null)) === "held";
    });
  }

  handOverAgain() {
    this.#saver.tell("again");
  }

  /** Lets go of all that has been gathered. */
  end() {
    this.#saver.kill();
    [this.#batch, this.#runs] = [new Uint8Array(), []];
  }

  /** Each whole part of the content that has been added, by its number. @type {(partBytes: number) => Promise<Map<number, Blob>>} */
  parts(partBytes) {
    return this.#inTurn(async () => {
      if (this.#runs.length === 0) return new Map();
      const all = new Blob([await this.#saver.exchange("so far"), this.#batch.slice(0, this.#filled)]);
      return partsIn(all, this.#runs, partBytes);
    });
  }

  /** @type {(start: number, end: number) => void} */
  #note(start, end) {
    const [last, at] = [this.#runs.at(-1), this.size - (end - start)];
    if (last?.end === start && last.at - last.start === at - start) last.end = end;
    else this.#runs.push({ start, end, at });
  }

  /** Once the saver has failed, all later work does. @type {<T>(work: () => Promise<T>) => Promise<T>} */
  #inTurn(work) {
    const done = this.#turn.then(work).catch(() => (this.#onFull(), Promise.reject(NO_ROOM)));
    this.#turn = done;
    return done;
  }
}

/** Runs may overlap, and a part with a gap in it is left out. @type {(all: Blob, runs: Run[], partBytes: number) => Map<number, Blob>} */
export function partsIn(all, runs, partBytes) {
  const parts = new Map();
  /** The unbroken content from the start of a part up to `reached`. @type {Blob[]} */
  let pieces = [];
  let reached = 0;
  for (const { start, end, at } of runs.toSorted((a, b) => a.start - b.start)) {
    if (start > reached) [pieces, reached] = [[], Math.ceil(start / partBytes) * partBytes];
    while (reached < end) {
      const number = Math.floor(reached / partBytes);
      const until = Math.min(end, (number + 1) * partBytes);
      pieces.push(all.slice(at + reached - start, at + until - start));
      reached = until;
      if (reached % partBytes === 0) parts.set(number, new Blob(pieces.splice(0)));
    }
  }
  return parts;
}
