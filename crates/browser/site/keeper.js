// @ts-check
// Keeps a tab's follows and unfinished saves in the vault, once its reader has given a passphrase.

import { Failure } from "../../web/assets/failure.js";
import { removeFrom } from "../js/storage.js";
import { KeptSaves } from "./kept-saves.js";
import { Gone, Vault } from "./vault.js";

/** @import {Bytes} from "./sealing.js" */
/**
 * The running client, as src/page.rs has it.
 * @typedef {{follows(): string, snapshot(): Bytes, restore(snapshot: Bytes, follows: string): void, sealedName(name: string): string}} Reader
 */
/** @typedef {(own: Bytes, stored: Bytes, follows: string) => Bytes} MergeSnapshots As src/page.rs has it. */

/** A timer drives it, so that the disk does not show when anything was read. */
export const SAVE_MS = 5000;
const NO_STORAGE = new Failure("cannot-store-now");

export class Keeper {
  /** @type {"no" | "locked" | "yes"} */
  status = "no";
  /** Whether the last change of the follows could not be stored. */
  isBehind = false;
  /** @type {Vault | null} */
  #vault = null;
  /** @type {Reader | null} */
  #reader = null;
  #name = "";
  /** This tab's, as it last stored or read them. @type {{follows: string[], snapshot: Uint8Array}} */
  #saved = { follows: [], snapshot: new Uint8Array() };
  #saving = Promise.resolve();
  #partBytes;
  #mergeSnapshots;

  /** @param {number} partBytes @param {MergeSnapshots} mergeSnapshots */
  constructor(partBytes, mergeSnapshots) {
    this.#mergeSnapshots = mergeSnapshots;
    this.#partBytes = partBytes;
    setInterval(() => this.saveFollows(), SAVE_MS);
  }

  /** Null until it is unlocked. */
  get saves() {
    return this.#vault && new KeptSaves(this.#vault, this.#partBytes);
  }

  /** For each client that this tab starts. @param {Reader} reader */
  async attach(reader) {
    this.#name = reader.sealedName("vault");
    if (this.#vault) {
      const storedBefore = this.#saved.follows;
      await this.#restore(this.#vault, reader).catch(() => (this.#vault = null));
      // The tab carries its follows over. One that another tab has ended must not count as new.
      this.#saved.follows = [...new Set([...this.#saved.follows, ...storedBefore])];
    }
    if (!this.#vault) await this.salt().catch(() => {});
    this.#reader = reader;
  }

  detach() {
    this.#reader = null;
  }

  /** What the passphrase must be stretched with. */
  async salt() {
    const stored = await Vault.saltOf(this.#name).catch(() => Promise.reject(NO_STORAGE));
    if (!this.#vault) this.status = stored ? "locked" : "no";
    return stored ?? Vault.newSalt();
  }

  /** @type {(salt: Bytes, key: Bytes, isNew: boolean) => Promise<void>} */
  async unlock(salt, key, isNew) {
    if (!crypto.subtle) throw new Failure("a-page-on-plain-http");
    const vault = await Vault.open(this.#name, salt, key, isNew).catch((error) => Promise.reject(error instanceof DOMException ? NO_STORAGE : error));
    if (!this.#reader) throw new Failure("the-client-was-restarted-meanwhile");
    await this.#restore(vault, this.#reader);
    this.#vault = vault;
    this.status = "yes";
    await this.saveFollows();
  }

  /** @type {(vault: Vault, reader: Reader) => Promise<void>} */
  async #restore(vault, reader) {
    const { follows, snapshot } = await vault.read();
    reader.restore(snapshot, follows.join("\n"));
    this.#saved = { follows, snapshot };
  }

  /** Deletes the vault and all saves. It takes no passphrase, which may have been lost. */
  async forget() {
    await removeFrom(this.#name);
    this.#vault = null;
    this.status = "no";
    this.isBehind = false;
  }

  /** It never fails, and the timer tries again. It also notices that another tab has deleted the vault. */
  saveFollows() {
    return (this.#saving = this.#saving.then(async () => {
      try {
        await this.#storeChanges();
        this.isBehind = false;
      } catch (error) {
        this.isBehind = !(error instanceof Gone);
        if (this.isBehind) return;
        this.#vault = null;
        await this.salt().catch(() => (this.status = "no"));
      }
    }));
  }

  /** Only what this tab has changed, since another may have followed or unfollowed a feed, or shown its stories. */
  async #storeChanges() {
    if (this.#reader && this.status === "locked") await this.salt().catch(() => {});
    if (!this.#vault || !this.#reader) return;
    const old = this.#saved;
    const follows = this.#reader.follows().split("\n").filter(Boolean);
    const snapshot = this.#reader.snapshot();
    if (snapshot.length === old.snapshot.length && snapshot.every((byte, at) => byte === old.snapshot[at])) return void (await this.#vault.read());
    const added = follows.filter((it) => !old.follows.includes(it));
    const isDropped = (/** @type {string} */ it) => old.follows.includes(it) && !follows.includes(it);
    await this.#vault.update((stored) => {
      const all = [...new Set([...stored.follows, ...added])].filter((it) => !isDropped(it));
      return { follows: all, snapshot: this.#mergeSnapshots(snapshot, stored.snapshot, all.join("\n")) };
    });
    this.#saved = { follows, snapshot };
  }
}
