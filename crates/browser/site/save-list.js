// @ts-check
// A tab's saves, and the page's calls about them.

import { Failure } from "../../web/assets/failure.js";
import { Save } from "./saves.js";

/** @import {Keeper} from "./keeper.js" */

export class SaveList {
  /** @type {Save[]} */
  #saves = [];
  #client;
  #keeper;
  #reader;

  /** @param {MessagePort} page @param {number} partBytes @param {Keeper} keeper @param {() => any} reader Gives the running client. */
  constructor(page, partBytes, keeper, reader) {
    this.#client = { page, partBytes, open: this.#open.bind(this) };
    this.#keeper = keeper;
    this.#reader = reader;
  }

  views() {
    return this.#saves.map(({ view }) => view);
  }

  /** A second press goes on with the first. @type {(choice: string, cancelled: Promise<void>) => Promise<void>} */
  async start(choice, cancelled) {
    const link = JSON.parse(await this.#reader().call("link", choice, cancelled));
    const download = await this.#reader().download(choice, cancelled);
    const same = this.#unfinished(link);
    if (same) return same.resume();
    const save = new Save({ link, name: download.name, size: download.size, started: Date.now() / 1000 }, this.#client, download);
    this.#saves.push(save);
    save.view.phase = "running";
    await this.#keep(save);
    if (this.#saves.includes(save)) save.resume();
    else await save.discard();
  }

  /** @param {{transfer: string, action: string}} order */
  async steer({ transfer, action }) {
    const save = this.#saves.find(({ view }) => view.id === transfer);
    if (action === "pause" || action === "resume") return save?.[action]();
    if (action === "cancel" && save?.isDone) throw new Failure("error-finished-first");
    this.#saves = this.#saves.filter((it) => it !== save);
    await save?.discard();
  }

  /** Once the vault is open: lists the saves that it has, and has it keep the others. */
  async joinKept() {
    for (const kept of await this.#keeper.takeUnfinished()) {
      const same = this.#unfinished(kept.save.link);
      const save = same ?? new Save(kept.save, this.#client);
      await save.keepIn(kept);
      if (!same) this.#saves.push(save);
    }
    for (const save of this.#saves) if (!save.isDone && !save.view.isKept) await this.#keep(save);
  }

  resumeHeld() {
    for (const save of this.#saves) if (save.view.phase === "held") save.resume();
  }

  keepNone() {
    for (const save of this.#saves) save.keepIn(null);
  }

  stopAll() {
    for (const save of this.#saves.splice(0)) save.stop();
  }

  /** @param {string} link */
  #unfinished(link) {
    return this.#saves.find((save) => save.about.link === link && !save.isDone);
  }

  /** One that cannot be kept goes on without, and the page says so. @param {Save} save */
  async #keep(save) {
    await save.keepIn(await this.#keeper.add(save.about).catch(() => null));
  }

  /** @type {import("./saves.js").Client["open"]} */
  async #open(link, cancelled) {
    const reader = this.#reader();
    const { item, linked } = JSON.parse(await reader.call("open", JSON.stringify({ key: link }), cancelled));
    const choice = JSON.stringify({ item, entry: linked });
    try {
      return await reader.download(choice, cancelled);
    } finally {
      if (reader === this.#reader()) reader.call("close", choice, new Promise(() => {}));
    }
  }
}
