// @ts-check
// The page's hold on worker.js.

/** @import {ReadAhead} from "./read-ahead.js" */

/** The file cannot be played as it arrives. The message is for whoever debugs that, and is not shown. */
export class Unstreamable extends Error {}

export class Demuxer {
  /** @type {Map<number, {resolve: (reply: any) => void, reject: (error: unknown) => void}>} */
  #waiting = new Map();
  #lastId = 0;
  #worker;

  /**
   * @param {Worker} worker
   * @param {ReadAhead} bytes
   * @param {AbortSignal} closed Ends the worker.
   */
  constructor(worker, bytes, closed) {
    this.#worker = worker;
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
        const content = await bytes.read(from, to).catch(() => null);
        return worker.postMessage({ read, bytes: content }, content ? [content.buffer] : []);
      }
      if (failure) this.#waiting.get(id)?.reject(new Unstreamable(failure));
      else this.#waiting.get(id)?.resolve(reply);
      this.#waiting.delete(id);
    };
  }

  /**
   * @param {"open" | "choose" | "landmarkBefore" | "seek" | "next"} name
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
