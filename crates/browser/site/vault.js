// @ts-check
// The one record that holds a reader's follows and list of unfinished saves, under a passphrase.
//
// It is a salt, and then sealed: the length of some JSON, that JSON, the client's snapshot of its feeds, and zeros.

import { Failure } from "../../web/assets/failure.js";
import { recallBytes, replaceBytes } from "../js/storage.js";
import { keyOf, randomBytes, seal, unseal } from "./sealing.js";

/** @import {Bytes} from "./sealing.js" */
/**
 * `key` seals its parts. It is random, since a file's own key may be public.
 * @typedef {{id: string, key: number[], link: string, name: string, size: number, started: number}} KeptSave
 */
/** @typedef {{follows: string[], saves: KeptSave[], snapshot: Bytes}} Contents */

/** Of the JSON and of the parts that it lists. */
const FORMAT = 1;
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

  /** @param {string} name @param {Bytes} salt @param {CryptoKey} key */
  constructor(name, salt, key) {
    this.name = name;
    this.#salt = salt;
    this.#key = key;
  }

  /** The stored salt, or null if there is no vault. @param {string} name */
  static async saltOf(name) {
    const stored = await recallBytes(name, true);
    return stored.length > 0 ? stored.slice(0, SALT_BYTES) : null;
  }

  static newSalt = () => randomBytes(SALT_BYTES);

  /** Makes it if there is none. `key` is the passphrase, stretched with `salt`. @type {(name: string, salt: Bytes, key: Bytes) => Promise<Vault>} */
  static async open(name, salt, key) {
    const vault = new Vault(name, salt, await keyOf(key));
    await replaceBytes(name, true, NOTHING, await vault.#encode({ follows: [], saves: [], snapshot: NOTHING }));
    if (!(await vault.#decode(await recallBytes(name, true)))) throw new Failure("that-is-not-the-passphrase");
    return vault;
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
    const sealed = await seal(this.#key, this.name, plain);
    const stored = new Uint8Array(SALT_BYTES + sealed.length);
    stored.set(this.#salt);
    stored.set(sealed, SALT_BYTES);
    return stored;
  }

  /** @type {(stored: Uint8Array) => Promise<Contents | null>} */
  async #decode(stored) {
    const plain = await unseal(this.#key, this.name, stored.slice(SALT_BYTES));
    if (!plain) return null;
    const end = LENGTH_BYTES + new DataView(plain.buffer).getUint32(0);
    const { format, follows, saves, snapshotBytes } = JSON.parse(new TextDecoder().decode(plain.subarray(LENGTH_BYTES, end)));
    if (format !== FORMAT) throw new Failure("your-follows-and-saves-were");
    return { follows, saves, snapshot: plain.slice(end, end + snapshotBytes) };
  }
}
