// @ts-check
// One of the site's saves, in the client's worker. The browser is handed a file only once all of it is verified.

import { Failure, noticeOf } from "../../web/assets/failure.js";
import { free } from "../js/free.js";
import { Helper } from "./helper.js";

/** @import {Kept} from "./keeper.js" */
/** @typedef {{send(receiver: object, cancelled: Promise<void>): Promise<string[]>}} Download As src/page.rs has it. */
/**
 * @typedef {object} Client
 * @property {MessagePort} page
 * @property {number} partBytes
 * @property {(link: string, cancelled: Promise<void>) => Promise<Download>} open
 */

const BATCH_BYTES = 1 << 20;
/** The client waits a minute for the network by itself, so this need not grow. */
const RETRY_MS = 2000;
const NO_ROOM = new Failure("no-room-for-file");

let lastId = 0;

export class Save {
  /** @type {Kept | null} */
  #kept = null;
  #batch = new Uint8Array();
  #filled = 0;
  /** How far it has come in being passed to the saver, and in being kept. */
  #reached = { passed: 0, kept: 0 };
  /** The kept part that is being passed on, if any. @type {Uint8Array | null | undefined} */
  #recalled;
  /** Ends a standstill. @type {(() => void) | null} */
  #goOn = null;
  /** Set while it runs. @type {(() => void) | null} */
  #cancel = null;
  #client;
  #download;

  /**
   * It waits until it is resumed.
   * @param {{link: string, name: string, size: number, started: number}} about
   * @param {Client} client
   * @param {Download} [download] If its file is open already.
   */
  constructor({ link, name, size, started }, client, download) {
    this.about = { link, name, size, started };
    this.#client = client;
    this.#download = download;
    this.view = { id: String(++lastId), kind: "save", name, size, started, storedBytes: null, phase: "held", done: 0, moved: 0, isKept: false };
  }

  get isDone() {
    return this.view.phase === "done";
  }

  /** From now on, what comes is kept there. @param {Kept | null} kept */
  async keepIn(kept) {
    this.#kept?.release();
    this.#kept = kept;
    this.view.isKept = kept !== null;
    if (this.isDone) await this.discard();
  }

  pause() {
    if (["running", "waiting", "held"].includes(this.view.phase)) this.view.phase = "paused";
  }

  resume() {
    if (this.isDone) return;
    this.view.phase = "running";
    if (this.#cancel) this.#goOn?.();
    else this.#run();
  }

  /** What is kept of it stays, for a later client. */
  stop() {
    this.#cancel?.();
    this.keepIn(null);
  }

  /** Stops it, and deletes what is kept of it. */
  async discard() {
    const kept = this.#kept;
    this.#cancel?.();
    this.#kept = null;
    this.view.isKept = false;
    await kept?.remove();
  }

  async #run() {
    this.#batch = new Uint8Array(BATCH_BYTES);
    this.#filled = this.view.done = this.view.moved = 0;
    this.#reached = { passed: 0, kept: 0 };
    this.#recalled = null;
    const saver = new Helper(this.#client.page, { helper: "saver", name: this.about.name, size: this.about.size, isKept: this.view.isKept });
    /** @type {Promise<void>} */
    const cancelled = new Promise((resolve) => (this.#cancel = resolve));
    cancelled.then(() => saver.kill());
    let isFull = false;
    const full = () => {
      isFull = true;
      this.#cancel?.();
      throw NO_ROOM;
    };
    /** @param {Uint8Array | null} bytes */
    const pass = (bytes) => saver.exchange(bytes).catch(full);
    try {
      await saver.ready.catch(full);
      const renamed = await this.#send(this.#receiver(pass), cancelled);
      await pass(this.#batch.slice(0, this.#filled));
      await pass(null);
      // If this fails, the next unlocking hands the file over again.
      await this.discard().catch(() => {});
      Object.assign(this.view, { phase: "done", isHandedOver: true, renamed });
    } catch (error) {
      Object.assign(this.view, { phase: "failed", error: noticeOf(isFull ? NO_ROOM : error) });
    }
    this.#batch = new Uint8Array();
    this.#cancel?.();
    this.#cancel = null;
  }

  /** Once content flows, the download itself outlasts an outage. This is for its head and its list of files. @type {Download["send"]} */
  async #send(receiver, cancelled) {
    for (;;) {
      try {
        this.#download ??= await this.#client.open(this.about.link, cancelled);
        return await this.#download.send(receiver, cancelled);
      } catch (error) {
        if (/** @type {Error} */ (error).name !== "Outage" || this.#reached.passed > 0) throw error;
        await this.#waitAfter(/** @type {Error} */ (error));
      }
    }
  }

  /** crates/reading's `Receiver`. @param {(bytes: Uint8Array) => Promise<unknown>} pass */
  #receiver(pass) {
    return {
      take: (/** @type {Uint8Array} */ bytes) => this.#take(bytes, pass),
      waitAfter: (/** @type {Error} */ error) => this.#waitAfter(error),
      isKeeping: () => this.view.isKept,
      has: async (/** @type {number} */ number) => {
        const part = await this.#kept?.parts.recall(number);
        this.#reached.kept = number * this.#client.partBytes + (part?.length ?? 0);
        free(part);
        await this.#advance(0);
        return Boolean(part);
      },
      countForKeeping: (/** @type {number} */ count) => {
        this.#reached.kept += count;
        return this.#advance(count);
      },
      keep: async (/** @type {number} */ number, /** @type {Uint8Array} */ part) => {
        await this.#kept?.parts.keep(number, part).catch(() => (this.view.isKept = false));
        free(part);
      },
      recall: async (/** @type {number} */ number) => {
        // The client has copied the last by now.
        free(this.#recalled);
        return (this.#recalled = await this.#kept?.parts.recall(number));
      },
    };
  }

  /** @type {(bytes: Uint8Array, pass: (bytes: Uint8Array) => Promise<unknown>) => Promise<void>} */
  async #take(bytes, pass) {
    for (let rest = bytes; rest.length > 0; ) {
      const part = rest.subarray(0, BATCH_BYTES - this.#filled);
      this.#batch.set(part, this.#filled);
      rest = rest.subarray(part.length);
      this.#filled = (this.#filled + part.length) % BATCH_BYTES;
      if (this.#filled === 0) await pass(this.#batch.slice());
    }
    const count = bytes.length;
    free(bytes);
    this.#reached.passed += count;
    await this.#advance(this.#recalled ? 0 : count);
  }

  /** Shows how far it has come, and stands still while it is paused. @param {number} fetched */
  async #advance(fetched) {
    const { view } = this;
    view.done = Math.min(view.size, Math.max(this.#reached.passed, this.#reached.kept));
    view.moved += fetched;
    if (view.phase === "waiting" && fetched > 0) view.phase = "running";
    if (view.phase === "paused") await this.#standStill();
  }

  /** After an outage it goes on by itself, and after any other failure when the reader says so. @param {Error} error */
  async #waitAfter(error) {
    const isOutage = error.name === "Outage";
    if (this.view.phase !== "paused") Object.assign(this.view, { phase: isOutage ? "waiting" : "failed", error: noticeOf(error) });
    if (isOutage) await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    if (["paused", "failed"].includes(this.view.phase)) await this.#standStill();
  }

  /** @returns {Promise<void>} */
  #standStill() {
    return new Promise((resolve) => (this.#goOn = resolve));
  }
}
