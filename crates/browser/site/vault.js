// @ts-check
// The one record that holds a reader's follows, under a passphrase. Its key seals kept-saves.js's records too.
//
// It is a salt, and then sealed: the length of some JSON, that JSON, the client's snapshot of its feeds, and zeros.

import { Failure } from "../../web/assets/failure.js";
import { recallBytes, replaceBytes } from "../js/storage.js";
import { disguiser, keyOf, randomBytes, seal, unseal } from "./sealing.js";

/** @import {Bytes} from "./sealing.js" */
/**
 * `key` seals its parts. It is random, since a file's own key may be public.
 * @typedef {{id: string, key: number[], link: string, name: string, size: number, started: number}} KeptSave
 */
/** @typedef {{follows: string[], saves: KeptSave[], snapshot: Bytes}} Contents `saves` are those of format 1, until they have records. */

/** Of the JSON, and of the saves' records and parts. */
const FORMAT = 2;
const SALT_BYTES = 16;
const LENGTH_BYTES = 4;
/** Its length is this or a double of it, and so says little of what is kept. */
const PADDED_BYTES_MIN = 128 << 10;
const NOTHING = new Uint8Array();

/** It was erased, or deleted in another tab. */
export class Gone extends Failure {}

export class Vault {
  #salt;
  #key;

  /** @param {string} name @param {Bytes} salt @param {CryptoKey} key @param {(text: string) => Promise<string>} disguise */
  constructor(name, salt, key, disguise) {
    this.name = name;
    this.disguise = disguise;
    this.#salt = salt;
    this.#key = key;
  }

  /** The stored salt, or null if there is no vault. @param {string} name */
  static async saltOf(name) {
    const stored = await recallBytes(name, true);
    return stored.length > 0 ? stored.slice(0, SALT_BYTES) : null;
  }

  static newSalt = () => randomBytes(SALT_BYTES);

  /**
   * `key` is the passphrase, stretched with `salt`. Only if that `isNew` is a vault made where there is none.
   * @type {(name: string, salt: Bytes, key: Bytes, isNew: boolean) => Promise<Vault>}
   */
  static async open(name, salt, key, isNew) {
    const vault = new Vault(name, salt, await keyOf(key), await disguiser(key));
    if (isNew) await replaceBytes(name, true, NOTHING, await vault.#encode({ follows: [], saves: [], snapshot: NOTHING }));
    const stored = await recallBytes(name, true);
    if (stored.length === 0) throw new Gone("kept-is-deleted");
    if (!(await vault.#decode(stored))) throw new Failure("that-is-not-the-passphrase");
    return vault;
  }

  /** @param {string} name @param {Bytes} plain */
  seal(name, plain) {
    return seal(this.#key, name, plain);
  }

  /** @param {string} name @param {Bytes} sealed */
  unseal(name, sealed) {
    return unseal(this.#key, name, sealed);
  }

  async read() {
    return (await this.#load()).contents;
  }

  /** As one step among all tabs. @param {(contents: Contents) => Partial<Contents>} change */
  async update(change) {
    for (;;) {
      const { stored, contents } = await this.#load();
      if (await replaceBytes(this.name, true, stored, await this.#encode({ ...contents, ...change(contents) }))) return;
    }
  }

  async #load() {
    const stored = await recallBytes(this.name, true);
    const contents = await this.#decode(stored);
    if (!contents) throw new Gone("kept-is-deleted");
    return { stored, contents };
  }

  /** @param {Contents} contents */
  async #encode({ follows, saves, snapshot }) {
    const text = new TextEncoder().encode(JSON.stringify({ format: FORMAT, follows, saves, snapshotBytes: snapshot.length }));
    const used = LENGTH_BYTES + text.length + snapshot.length;
    const plain = new Uint8Array(Math.max(PADDED_BYTES_MIN, 2 ** Math.ceil(Math.log2(used))));
    new DataView(plain.buffer).setUint32(0, text.length);
    plain.set(text, LENGTH_BYTES);
    plain.set(snapshot, LENGTH_BYTES + text.length);
    const sealed = await this.seal(this.name, plain);
    const stored = new Uint8Array(SALT_BYTES + sealed.length);
    stored.set(this.#salt);
    stored.set(sealed, SALT_BYTES);
    return stored;
  }

  /** @type {(stored: Uint8Array) => Promise<Contents | null>} */
  async #decode(stored) {
    const plain = await this.unseal(this.name, stored.slice(SALT_BYTES));
    if (!plain) return null;
    const end = LENGTH_BYTES + new DataView(plain.buffer).getUint32(0);
    const { format, follows, saves, snapshotBytes } = JSON.parse(new TextDecoder().decode(plain.subarray(LENGTH_BYTES, end)));
    if (format > FORMAT) throw new Failure("your-follows-and-saves-were");
    return { follows, saves, snapshot: plain.slice(end, end + snapshotBytes) };
  }
}
