// @ts-check
// The unfinished saves under a passphrase. Each file has one sealed record, which all tabs share.
//
// A record's name follows from its link, so no file can have two. It goes in one transaction with
// its parts, which writes nothing and so needs no room. A lock of that name says which tab fetches.

import { Failure } from "../../web/assets/failure.js";
import { holdAlone } from "../js/locks.js";
import { addBeside, namesFrom, recallBytes, removeFrom } from "../js/storage.js";
import { KeptParts } from "./kept-parts.js";
import { randomBytes } from "./sealing.js";

/** @import {KeptSave, Vault} from "./vault.js" */
/** @typedef {Omit<KeptSave, "id" | "key">} About */
/**
 * One tab's hold on a kept save. `release` leaves it for another tab, and `remove` deletes it.
 * @typedef {{parts: KeptParts, release: () => void, remove: () => Promise<void>}} Kept
 */

const SAVES_MAX = 100;
/** A record's length is a multiple of this, and so says little of the file's name. */
const RECORD_BYTES = 8 << 10;

export class KeptSaves {
  #vault;
  #partBytes;
  #recordsPrefix;
  #partsPrefix;

  /** @param {Vault} vault @param {number} partBytes */
  constructor(vault, partBytes) {
    this.#vault = vault;
    this.#partBytes = partBytes;
    this.#recordsPrefix = `${vault.name} save `;
    this.#partsPrefix = `${vault.name} part `;
  }

  /** The oldest comes first. It also deletes parts that have no record. */
  async list() {
    await this.#moveOutOfVault();
    // The parts are read first, since a save has its record before it has a part.
    const owners = new Set((await namesFrom(this.#partsPrefix)).map((name) => name.slice(this.#partsPrefix.length).split(" ")[0]));
    const records = await Promise.all((await namesFrom(this.#recordsPrefix)).map((name) => this.#read(name)));
    const saves = records.filter((save) => save !== null);
    // This fails if another tab has made a new vault, whose parts would seem to have no records.
    await this.#vault.read();
    for (const id of owners) if (!saves.some((save) => save.id === id)) await removeFrom(this.#partsOf(id));
    return saves.sort((a, b) => a.started - b.started);
  }

  /** Gives the file a record, unless it has one. Fails without room. @param {About} about */
  async add(about) {
    const names = await namesFrom(this.#recordsPrefix);
    if (names.includes(await this.#nameOf(about.link))) return;
    if (names.length >= SAVES_MAX) throw new Failure("too-many-saves-are-kept");
    await this.#write({ ...about, id: crypto.randomUUID(), key: [...randomBytes(32)] });
  }

  /**
   * Gives null if the file has no record, or if another tab is fetching it and `isForced` is false.
   * @type {(link: string, isForced: boolean, onTaken: () => void) => Promise<Kept | null>}
   */
  async take(link, isForced, onTaken) {
    const name = await this.#nameOf(link);
    const release = await holdAlone(name, isForced, onTaken);
    if (!release) return null;
    // The tab that had the lock may have finished it.
    const save = await this.#read(name).catch(() => null);
    if (!save) return release(), null;
    const prefix = this.#partsOf(save.id);
    const remove = () => removeFrom(name, prefix).then(release);
    return { parts: new KeptParts(name, prefix, save.key, this.#partBytes), release, remove };
  }

  /** A vault of format 1 lists the saves itself, and may have a file twice. The furthest stays. */
  async #moveOutOfVault() {
    const { saves } = await this.#vault.read();
    if (saves.length === 0) return;
    const counted = await Promise.all(saves.map(async (save) => ({ save, parts: (await namesFrom(this.#partsOf(save.id))).length })));
    for (const { save } of counted.sort((a, b) => b.parts - a.parts)) await this.#write(save);
    await this.#vault.update(() => ({ saves: [] }));
  }

  /** @param {string} link */
  async #nameOf(link) {
    return this.#recordsPrefix + (await this.#vault.disguise(link));
  }

  /** @param {string} id */
  #partsOf(id) {
    return `${this.#partsPrefix}${id} `;
  }

  /** @type {(name: string) => Promise<KeptSave | null>} */
  async #read(name) {
    const plain = await this.#vault.unseal(name, (await recallBytes(name, true)).slice());
    return plain && JSON.parse(new TextDecoder().decode(plain));
  }

  /** A record that is there already stays. @param {KeptSave} save */
  async #write(save) {
    const [name, text] = [await this.#nameOf(save.link), new TextEncoder().encode(JSON.stringify(save))];
    // JSON may end in spaces.
    const plain = new Uint8Array(Math.ceil(text.length / RECORD_BYTES) * RECORD_BYTES).fill(" ".charCodeAt(0));
    plain.set(text);
    await addBeside(this.#vault.name, name, await this.#vault.seal(name, plain));
  }
}
