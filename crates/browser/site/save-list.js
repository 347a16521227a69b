// @ts-check
// A tab's saves, and the page's calls about them.

import { Failure, noticeOf } from "../../web/assets/failure.js";
import { SAVE_MEMORY_BYTES } from "./gathering.js";
import { SAVE_MS } from "./keeper.js";
import { Save } from "./saves.js";
import { Gone } from "./vault.js";

/** @import {Keeper} from "./keeper.js" */

/** How a save is shown that another tab fetches. */
const ELSEWHERE = { phase: "elsewhere", isKept: true };

/** @param {Save} save */
const isElsewhere = (save) => save.view.phase === ELSEWHERE.phase;

export class SaveList {
  /** @type {Save[]} */
  #saves = [];
  /** @type {Promise<unknown>} */
  #turn = Promise.resolve();
  #client;
  #keeper;
  #reader;

  /** @param {MessagePort} page @param {number} partBytes @param {Keeper} keeper @param {() => any} reader Gives the running client. */
  constructor(page, partBytes, keeper, reader) {
    this.#client = { page, partBytes, open: this.#open.bind(this), finishing: this.#finishing.bind(this) };
    this.#keeper = keeper;
    this.#reader = reader;
    setInterval(() => reader() && this.joinKept().catch(() => {}), SAVE_MS);
  }

  views() {
    return this.#saves.map(({ view }) => view);
  }

  /** How much of a file an unfinished save has already. @param {string} link */
  shareOf(link) {
    const view = this.#unfinished(link)?.view;
    return view ? view.done / Math.max(view.size, 1) : 0;
  }

  /** A second press goes on with the first. @type {(choice: string, cancelled: Promise<void>) => Promise<void>} */
  async start(choice, cancelled) {
    const link = JSON.parse(await this.#reader().call("link", choice, cancelled));
    const download = await this.#reader().download(choice, cancelled);
    await this.#inTurn(async () => {
      const same = this.#unfinished(link);
      const save = same ?? new Save({ link, name: download.name, size: download.size, started: Date.now() / 1000 }, this.#client, download);
      if (!same) this.#saves.push(save);
      await this.#resume(save);
    });
  }

  /** @param {{transfer: string, action: string}} order */
  async steer({ transfer, action }) {
    const find = () => this.#saves.find(({ view }) => view.id === transfer);
    if (action === "pause") return find()?.pause();
    await this.#inTurn(async () => {
      const save = find();
      if (!save) return;
      if (action === "resume") return this.#resume(save);
      if (action === "cancel" && save.isDone) throw new Failure("error-finished-first");
      if (isElsewhere(save)) await this.#take(save, true);
      // If this fails, the row stays.
      await save.forget();
      this.#drop(save);
    });
  }

  /** Makes the list agree with the kept records, which other tabs change too. */
  joinKept() {
    return this.#inTurn(async () => {
      const records = (await this.#keeper.saves?.list().catch((error) => (error instanceof Gone ? [] : Promise.reject(error)))) ?? [];
      for (const save of this.#saves.filter(({ about }) => !records.some(({ link }) => link === about.link))) {
        if (isElsewhere(save)) this.#drop(save);
        else if (save.hasRecord && !save.isDone) this.#replace(save, { phase: "failed", error: noticeOf(new Gone("kept-is-deleted")) });
      }
      for (const record of records) {
        const same = this.#unfinished(record.link);
        if (same && !isElsewhere(same)) continue;
        const save = same ?? new Save(record, this.#client);
        Object.assign(save.view, (await this.#take(save, false)) ? { phase: "held" } : ELSEWHERE);
        if (!same) this.#saves.push(save);
      }
      for (const save of this.#saves) if (!isElsewhere(save)) await this.#keep(save);
    });
  }

  resumeHeld() {
    for (const save of this.#saves) if (save.view.phase === "held") save.resume();
  }

  /** The reader has deleted them. */
  dropKept() {
    return this.#inTurn(async () => this.#saves.filter((save) => save.hasRecord || isElsewhere(save)).forEach((save) => this.#drop(save)));
  }

  stopAll() {
    for (const save of this.#saves.splice(0)) save.stop();
  }

  /** Changes of what is kept take turns, or one could undo another. @type {<T>(work: () => Promise<T>) => Promise<T>} */
  #inTurn(work) {
    const done = this.#turn.then(work);
    this.#turn = done.catch(() => {});
    return done;
  }

  /** @param {string} link */
  #unfinished(link) {
    return this.#saves.find((save) => save.about.link === link && !save.isDone);
  }

  /** @param {Save} save */
  async #resume(save) {
    if (save.view.phase === "held") save.view.phase = "running";
    await this.#keep(save);
    save.resume();
  }

  /** It takes over from any other tab. One that cannot be kept goes on without, and the page says so. @param {Save} save */
  async #keep(save) {
    if (save.hasRecord || save.isDone) return;
    await this.#keeper.saves?.add(save.about).catch(() => {});
    await this.#take(save, true);
  }

  /** Says whether this tab now fetches for the file's record. @type {(save: Save, isForced: boolean) => Promise<boolean>} */
  async #take(save, isForced) {
    const onTaken = () => this.#inTurn(async () => save.isDone || this.#replace(save, ELSEWHERE));
    const kept = await this.#keeper.saves?.take(save.about.link, isForced, onTaken);
    if (kept) await save.keepIn(kept);
    return Boolean(kept);
  }

  /** Stops a save, and lists one in its place that has not begun. @type {(save: Save, view: object) => void} */
  #replace(save, view) {
    const next = new Save(save.about, this.#client);
    Object.assign(next.view, view);
    this.#saves = this.#saves.map((it) => (it === save ? next : it));
    save.stop();
  }

  /** @param {Save} save */
  #drop(save) {
    this.#saves = this.#saves.filter((it) => it !== save);
    save.stop();
  }

  /** Finished files share the memory of one save, and the oldest go first. @type {import("./saves.js").Client["finishing"]} */
  async #finishing(finish) {
    await this.#inTurn(finish);
    let bytes = 0;
    for (const save of this.#saves.filter(({ view }) => view.canRepeat).reverse()) {
      bytes += save.view.size;
      if (bytes > SAVE_MEMORY_BYTES) save.letGo();
    }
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
