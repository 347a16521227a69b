// @ts-check
// A film's verified bytes near where it is playing. They are fetched ahead, since a visit is fastest at its start.

import { Failure } from "../failure.js";

/** @typedef {(from: number, signal: AbortSignal) => AsyncIterable<Uint8Array>} Stream The file from there to its end. */
/**
 * One fetch, in blocks. It has brought all before `next`, and its reader is at `wanted`.
 * @typedef {{next: number, wanted: number, isFetching: boolean, stop: AbortController}} Run
 */

export const AHEAD_BYTES = 64 << 20;
const BLOCK_BYTES = 32 << 10;
/** A file may have its sound far from its picture. */
const RUNS_MAX = 2;
const RETRY_MS = { least: 1000, most: 15_000 };

export class ReadAhead {
  /** @type {Map<number, Uint8Array>} The oldest come first. */
  #blocks = new Map();
  /** @type {Run[]} The last that was read from comes first. */
  #runs = [];
  /** @type {Run | null} The one that a reader waits for. It has the line to itself. */
  #awaited = null;
  /** @type {(() => void)[]} */
  #sleepers = [];
  #reading = new AbortController();
  /** Until it plays, a jump is to a header or an index, and what was being fetched would only delay that. */
  #runsMax = 1;
  #count;
  #aheadBlocks;
  #source;

  /** Why nothing comes, while a reader waits for it. The fetch is tried again by itself. @type {Error | null} */
  failure = null;

  /**
   * @param {object} source
   * @param {number} source.size
   * @param {Stream} source.stream
   * @param {() => number} source.rate The bytes that come in a second. To wait for fewer is quicker than a new fetch.
   * @param {AbortSignal} source.closed
   * @param {number} [source.aheadBytes]
   */
  constructor(source) {
    this.#source = source;
    this.#count = Math.ceil(source.size / BLOCK_BYTES);
    this.#aheadBlocks = (source.aheadBytes ?? AHEAD_BYTES) / BLOCK_BYTES;
    source.closed.addEventListener("abort", () => {
      this.turnTo(-1);
      this.#blocks.clear();
    });
  }

  /**
   * One read at a time. It waits for as long as it takes, and fails only if `turnTo` is called meanwhile.
   * @type {(from: number, to: number) => Promise<Uint8Array<ArrayBuffer>>}
   */
  async read(from, to) {
    const { signal } = this.#reading;
    const bytes = new Uint8Array(Math.max(0, Math.min(to, this.#source.size) - from));
    for (let done = 0; done < bytes.length; ) {
      const block = await this.#block(blockOf(from + done), signal);
      const part = block.subarray((from + done) % BLOCK_BYTES).subarray(0, bytes.length - done);
      bytes.set(part, done);
      done += part.length;
    }
    return bytes;
  }

  /** How many bytes from `offset` on are here, without a gap. @param {number} offset */
  heldFrom(offset) {
    return Math.max(0, Math.min(this.#gapFrom(blockOf(offset)) * BLOCK_BYTES, this.#source.size) - offset);
  }

  /** How many bytes are here beyond the last that was read. */
  get heldAhead() {
    return this.#runs.length > 0 ? this.heldFrom(this.#runs[0].wanted * BLOCK_BYTES) : 0;
  }

  /** Whether those are all that is left of the file. */
  get hasReachedEnd() {
    return this.#runs.length > 0 && this.#gapFrom(this.#runs[0].wanted) >= this.#count;
  }

  /** Gives up the reads that wait, and the fetches that are of no use at `offset`. @param {number} offset */
  turnTo(offset) {
    this.#runsMax = RUNS_MAX;
    this.#reading.abort();
    this.#reading = new AbortController();
    const useful = this.#runFor(this.#gapFrom(blockOf(offset)));
    for (const run of this.#runs) if (run !== useful) this.#end(run);
    this.#awaited = this.failure = null;
    this.#wake();
  }

  /** @type {(index: number, signal: AbortSignal) => Promise<Uint8Array>} */
  async #block(index, signal) {
    for (;;) {
      signal.throwIfAborted();
      this.#source.closed.throwIfAborted();
      const run = this.#follow(index);
      const block = this.#blocks.get(index);
      const awaited = block ? null : run;
      if (awaited !== this.#awaited) this.#wake();
      this.#awaited = awaited;
      if (block) {
        this.failure = null;
        return block;
      }
      await this.#change();
    }
  }

  /** The run that brings what follows `index`. One is started if need be. @param {number} index */
  #follow(index) {
    const gap = this.#gapFrom(index);
    const run = this.#runFor(gap) ?? { next: gap, wanted: index, isFetching: false, stop: new AbortController() };
    if (run.wanted !== index) this.#wake();
    run.wanted = index;
    this.#runs = [run, ...this.#runs.filter((it) => it !== run)];
    for (const spare of this.#runs.slice(this.#runsMax)) this.#end(spare);
    if (!run.isFetching) this.#fetch(run);
    return run;
  }

  /** @param {number} gap */
  #runFor(gap) {
    const near = Math.min(Math.max(2, blockOf(this.#source.rate())), this.#aheadBlocks / 8);
    return this.#runs.find(({ next }) => next <= gap && gap - next <= near);
  }

  /** @param {number} index */
  #gapFrom(index) {
    while (this.#blocks.has(index)) index++;
    return index;
  }

  /** @param {Run} run */
  #end(run) {
    run.stop.abort();
    this.#runs = this.#runs.filter((it) => it !== run);
  }

  /** Goes on to the file's end, around what is here already. @param {Run} run */
  async #fetch(run) {
    const { signal } = run.stop;
    run.isFetching = true;
    for (let pause = RETRY_MS.least; await this.#hasTurn(run); ) {
      const gap = this.#gapFrom(run.next);
      const isTakenOver = this.#runs.some((other) => other !== run && other.next === gap);
      if (isTakenOver) return this.#end(run), this.#wake();
      run.next = gap;
      if (gap >= this.#count) return;
      try {
        await this.#fetchUntilHeld(run);
      } catch (error) {
        if (signal.aborted) return;
        if (this.#awaited === run) this.failure = /** @type {Error} */ (error);
        pause = run.next > gap ? RETRY_MS.least : Math.min(2 * pause, RETRY_MS.most);
        await new Promise((resolve) => setTimeout(resolve, pause));
      }
    }
  }

  /** @param {Run} run */
  async #fetchUntilHeld(run) {
    const { size, stream } = this.#source;
    const newBlock = () => new Uint8Array(Math.min(BLOCK_BYTES, size - run.next * BLOCK_BYTES));
    let block = newBlock();
    let filled = 0;
    for await (let bytes of stream(run.next * BLOCK_BYTES, run.stop.signal)) {
      while (bytes.length > 0) {
        const part = bytes.subarray(0, block.length - filled);
        block.set(part, filled);
        bytes = bytes.subarray(part.length);
        filled = (filled + part.length) % block.length;
        if (filled > 0) continue;
        this.#keep(run.next++, block);
        if (run.next === this.#count || this.#blocks.has(run.next) || !(await this.#hasTurn(run))) return;
        block = newBlock();
      }
    }
    throw new Failure("the-fetch-failed-part");
  }

  /** Waits until `run` may take more. False if it has been ended. @param {Run} run */
  async #hasTurn(run) {
    const isFull = () => run.next - run.wanted >= this.#aheadBlocks / this.#runs.filter(({ next }) => next < this.#count).length;
    while (!run.stop.signal.aborted && this.#awaited !== run && (this.#awaited || isFull())) await this.#change();
    return !run.stop.signal.aborted;
  }

  /** An eighth more than is read ahead stays, for a step back. @type {(index: number, block: Uint8Array) => void} */
  #keep(index, block) {
    this.#blocks.set(index, block);
    this.#wake();
    if (this.#blocks.size <= (this.#aheadBlocks * 9) / 8) return;
    // What has been played goes first, and then what would be played last.
    let worst = { index, distance: -1 };
    for (const held of this.#blocks.keys()) {
      const distances = this.#runs.map(({ wanted }) => (held >= wanted ? held - wanted : (wanted - held) * 16));
      const distance = Math.min(...distances);
      if (distance > worst.distance) worst = { index: held, distance };
    }
    this.#blocks.delete(worst.index);
  }

  /** @returns {Promise<void>} */
  #change() {
    return new Promise((resolve) => this.#sleepers.push(resolve));
  }

  #wake() {
    for (const wake of this.#sleepers.splice(0)) wake();
  }
}

/** @param {number} offset */
const blockOf = (offset) => Math.floor(offset / BLOCK_BYTES);
