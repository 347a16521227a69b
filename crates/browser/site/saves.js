// The site's list of saves, in the client's worker. The browser is handed a file only once all of it is verified.

import { Helper } from "./helper.js";

const BATCH_BYTES = 1 << 20;
const NO_ROOM = "the browser has no room for this file. Free some space, or try outside a private tab";

let lastId = 0;

export class Save {
  #batch = new Uint8Array(BATCH_BYTES);
  #filled = 0;
  /** Set while the download stands still, and can go on. */
  #goOn = null;
  #cancel = null;
  #again;

  /** `download` is the client's, and `page` the port to the page. */
  constructor(download, page) {
    const { name, size } = download;
    this.view = { id: String(++lastId), kind: "save", name, size, storedBytes: null, where: "your downloads", started: Date.now() / 1000 };
    this.#again = () => this.#run(download, new Helper(page, { helper: "saver", name }));
    this.#again();
  }

  pause() {
    if (this.view.phase === "running") this.view.phase = "paused";
  }

  resume() {
    if (this.view.phase === "done") return;
    this.view.phase = "running";
    if (this.#cancel) this.#goOn?.();
    else this.#again();
  }

  cancel() {
    this.#cancel?.();
  }

  async #run(download, saver) {
    Object.assign(this.view, { phase: "running", done: 0, moved: 0 });
    this.#filled = 0;
    const cancelled = new Promise((resolve) => (this.#cancel = resolve));
    cancelled.then(() => saver.kill());
    let isFull = false;
    const full = () => {
      isFull = true;
      this.cancel();
      throw new Error(NO_ROOM);
    };
    const pass = (bytes) => saver.exchange(bytes).catch(full);
    const receiver = {
      take: (bytes) => this.#take(bytes, pass),
      waitAfter: (error) => this.#standStill({ phase: "failed", error }),
    };
    try {
      await saver.ready.catch(full);
      const renamed = await download.send(receiver, cancelled);
      await pass(this.#batch.slice(0, this.#filled));
      await pass(null);
      Object.assign(this.view, { phase: "done", isHandedOver: true, renamed });
      this.#batch = null;
    } catch (error) {
      Object.assign(this.view, { phase: "failed", error: isFull ? NO_ROOM : error.message });
    }
    this.cancel();
    this.#cancel = null;
  }

  async #take(bytes, pass) {
    for (let rest = bytes; rest.length > 0; ) {
      const part = rest.subarray(0, BATCH_BYTES - this.#filled);
      this.#batch.set(part, this.#filled);
      rest = rest.subarray(part.length);
      this.#filled = (this.#filled + part.length) % BATCH_BYTES;
      if (this.#filled === 0) await pass(this.#batch.slice());
    }
    this.view.done = this.view.moved = Math.min(this.view.size, this.view.done + bytes.length);
    // Frees it now. Garbage would pile up to tens of megabytes first.
    bytes.buffer.transfer?.(0);
    if (this.view.phase === "paused") await this.#standStill({});
  }

  #standStill(news) {
    Object.assign(this.view, news);
    return new Promise((resolve) => (this.#goOn = resolve));
  }
}
