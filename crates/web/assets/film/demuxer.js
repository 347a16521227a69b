// @ts-check
// The page's hold on worker.js.

/** @import {Segment} from "./container.js" */
/** @import {ReadAhead} from "./read-ahead.js" */

/** The file cannot be played as it arrives. The message is for whoever debugs that, and is not shown. */
export class Unstreamable extends Error {}

export class Demuxer {
  /** @type {Map<number, {resolve: (reply: any) => void, reject: (error: unknown) => void}>} */
  #waiting = new Map();
  #lastId = 0;
  #worker;
  #bytes;
  /** The last segment that was asked for. @type {Promise<unknown>} */
  #next = Promise.resolve();
  #interruptions = 0;

  /**
   * @param {Worker} worker
   * @param {ReadAhead} bytes
   * @param {AbortSignal} closed Ends the worker.
   */
  constructor(worker, bytes, closed) {
    this.#worker = worker;
    this.#bytes = bytes;
    /** @param {unknown} error */
    const failAll = (error) => this.#waiting.forEach(({ reject }) => reject(error));
    closed.addEventListener("abort", () => {
      worker.terminate();
      failAll(closed.reason);
    });
    worker.onerror = (event) => {
      event.preventDefault();
      failAll(new Unstreamable("the worker failed"));
    };
    worker.onmessage = async ({ data: { read, from, to, id, reply, failure } }) => {
      if (read) {
        const content = this.#interruptions > 0 ? null : await bytes.read(from, to).catch(() => null);
        return worker.postMessage({ read, bytes: content }, content ? [content.buffer] : []);
      }
      if (failure) this.#waiting.get(id)?.reject(new Unstreamable(failure));
      else this.#waiting.get(id)?.resolve(reply);
      this.#waiting.delete(id);
    };
  }

  /** @returns {Promise<Segment | undefined>} */
  next() {
    return (this.#next = this.ask("next"));
  }

  /** Gives up the segment that is being made, and the fetches that are of no use at `offset`. @param {number} offset */
  async turnTo(offset) {
    this.#interruptions++;
    this.#bytes.turnTo(offset);
    await this.#next.catch(() => {});
    this.#interruptions--;
  }

  /**
   * @param {"open" | "choose" | "secondsLost" | "landmarkBefore" | "seek" | "next"} name
   * @param {unknown} [value]
   * @returns {Promise<any>}
   */
  ask(name, value) {
    return new Promise((resolve, reject) => {
      this.#waiting.set(++this.#lastId, { resolve, reject });
      this.#worker.postMessage({ id: this.#lastId, name, value });
    });
  }
}
