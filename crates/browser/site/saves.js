// @ts-check
// One of the site's saves, in the client's worker. The browser is handed a file only once all of it is verified.

import { noticeOf } from "../../web/assets/failure.js";
import { free } from "../js/free.js";
import { Gathering, NO_ROOM } from "./gathering.js";

/** @import {About, Kept} from "./kept-saves.js" */
/** @typedef {{storedBytes?: number, send(receiver: object, cancelled: Promise<void>): Promise<string[]>}} Download As src/page.rs has it. */
/**
 * @typedef {object} Client
 * @property {MessagePort} page
 * @property {number} partBytes
 * @property {(link: string, cancelled: Promise<void>) => Promise<Download>} open
 * @property {(finish: () => Promise<void>) => Promise<void>} finishing Runs that while nothing else changes what is kept.
 */

/** The client waits a minute for the network by itself, so this need not grow. */
const RETRY_MS = 2000;

let lastId = 0;

export class Save {
  /** @type {Kept | null} */
  #kept = null;
  /** @type {Gathering | null} */
  #gathering = null;
  /** How far it has come in being kept. */
  #keptBytes = 0;
  /** How many bytes had been gathered when their parts were last kept. */
  #caughtUpTo = 0;
  #catchingUp = Promise.resolve();
  /** The kept part that is being passed on, if any. @type {Uint8Array | null | undefined} */
  #recalled;
  /** Ends a standstill. @type {(() => void) | null} */
  #goOn = null;
  /** Set while it runs. @type {(() => void) | null} */
  #cancel = null;
  #isStopped = false;
  #client;
  #download;

  /**
   * It waits until it is resumed.
   * @param {About} about
   * @param {Client} client
   * @param {Download} [download] If its file is open already.
   */
  constructor({ link, name, size, started }, client, download) {
    this.about = { link, name, size, started };
    this.#client = client;
    this.#download = download;
    this.view = { id: String(++lastId), kind: "save", name, size, started, storedBytes: download?.storedBytes ?? null, phase: "held", done: 0, moved: 0, isKept: false, canRepeat: false };
  }

  get isDone() {
    return this.view.phase === "done";
  }

  /** Whether this tab is the one that fetches for its record. */
  get hasRecord() {
    return this.#kept !== null;
  }

  /** What has come is kept there, and so is the rest. @param {Kept} kept */
  async keepIn(kept) {
    if (this.#isStopped) return kept.release();
    this.#kept = kept;
    this.view.isKept = true;
    await this.#keepGathered();
  }

  pause() {
    if (["running", "waiting", "held"].includes(this.view.phase)) this.view.phase = "paused";
  }

  resume() {
    if (this.#isStopped) return;
    if (this.isDone) return this.#gathering?.handOverAgain();
    this.view.phase = "running";
    if (this.#cancel) this.#goOn?.();
    else this.#run();
  }

  /** Frees the memory that holds a finished file. */
  letGo() {
    this.#gathering?.end();
    this.#gathering = null;
    this.view.canRepeat = false;
  }

  /** For good. What is kept of it stays, for another tab or a later client. */
  stop() {
    this.#isStopped = true;
    this.#cancel?.();
    this.letGo();
    this.#kept?.release();
    this.#kept = null;
  }

  /** Deletes what is kept of it. */
  async forget() {
    await this.#kept?.remove();
    this.#kept = null;
    this.view.isKept = false;
  }

  async #run() {
    this.#keptBytes = this.#caughtUpTo = this.view.done = this.view.moved = 0;
    this.#recalled = null;
    this.view.isKept = this.hasRecord;
    /** @type {Promise<void>} */
    const cancelled = new Promise((resolve) => (this.#cancel = resolve));
    const cancel = this.#cancel;
    let isFull = false;
    const onFull = () => {
      isFull = true;
      cancel?.();
    };
    const { name, size, isKept } = this.view;
    const gathering = (this.#gathering = new Gathering(this.#client.page, { name, size, isKept }, onFull));
    try {
      await gathering.ready;
      const renamed = await this.#send(this.#receiver(gathering), cancelled);
      const canRepeat = await gathering.handOver();
      await this.#client.finishing(async () => {
        // If this fails, the next unlocking hands the file over again.
        await this.forget().catch(() => {});
        Object.assign(this.view, { phase: "done", isHandedOver: true, canRepeat, renamed });
      });
    } catch (error) {
      Object.assign(this.view, { phase: "failed", error: noticeOf(isFull ? NO_ROOM : error) });
    }
    if (!this.view.canRepeat) this.letGo();
    cancel?.();
    this.#cancel = null;
  }

  /** Once content flows, the download itself outlasts an outage. This is for its head and its list of files. @type {Download["send"]} */
  async #send(receiver, cancelled) {
    for (;;) {
      try {
        this.#download ??= await this.#client.open(this.about.link, cancelled);
        this.view.storedBytes = this.#download.storedBytes ?? null;
        return await this.#download.send(receiver, cancelled);
      } catch (error) {
        if (/** @type {Error} */ (error).name !== "Outage" || this.#gathering?.size) throw error;
        await this.#waitAfter(/** @type {Error} */ (error));
      }
    }
  }

  /** crates/reading's `Receiver`. @param {Gathering} gathering */
  #receiver(gathering) {
    /** @type {(bytes: Uint8Array, content?: [number, number]) => Promise<void>} */
    const take = async (bytes, content) => {
      const count = bytes.length;
      await gathering.add(bytes, content);
      free(bytes);
      await this.#advance(this.#recalled ? 0 : count);
    };
    return {
      take,
      takeContent: (/** @type {Uint8Array} */ bytes, /** @type {number} */ start, /** @type {number} */ end) => take(bytes, [start, end]),
      waitAfter: (/** @type {Error} */ error) => this.#waitAfter(error),
      isKeeping: () => this.view.isKept,
      has: async (/** @type {number} */ number) => {
        await this.#keepGathered();
        const part = await this.#kept?.parts.recall(number);
        this.#keptBytes = number * this.#client.partBytes + (part?.length ?? 0);
        free(part);
        await this.#advance(0);
        return Boolean(part);
      },
      countForKeeping: (/** @type {number} */ count) => {
        this.#keptBytes += count;
        return this.#advance(count);
      },
      keep: async (/** @type {number} */ number, /** @type {Uint8Array} */ part) => this.#keep(number, part),
      recall: async (/** @type {number} */ number) => {
        // The client has copied the last by now.
        free(this.#recalled);
        return (this.#recalled = await this.#kept?.parts.recall(number));
      },
    };
  }

  /** Without room it goes on, and the page says that it is not kept. @type {(number: number, part: Uint8Array) => Promise<void>} */
  async #keep(number, part) {
    await this.#kept?.parts.keep(number, part).catch(() => (this.view.isKept = false));
    free(part);
  }

  /** Keeps what came before the passphrase did. */
  #keepGathered() {
    const catchUp = async () => {
      const gathering = this.#gathering;
      if (!gathering || gathering.size === this.#caughtUpTo) return;
      this.#caughtUpTo = gathering.size;
      for (const [number, blob] of await gathering.parts(this.#client.partBytes)) {
        if (!this.view.isKept || !this.#kept) return;
        if (!(await this.#kept.parts.recall(number))) await this.#keep(number, new Uint8Array(await blob.arrayBuffer()));
      }
    };
    // A part that cannot be read back is fetched again, should the tab be closed.
    return (this.#catchingUp = this.#catchingUp.then(catchUp).catch(() => {}));
  }

  /** Shows how far it has come, and stands still while it is paused. @param {number} fetched */
  async #advance(fetched) {
    const { view } = this;
    view.done = Math.min(view.size, Math.max(this.#gathering?.size ?? 0, this.#keptBytes));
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
