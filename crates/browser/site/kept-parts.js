// @ts-check
// What has come of one unfinished save, sealed in the browser's storage.
//
// All parts have one length, and there are more of them than have come. The others are noise, which
// nobody without the passphrase can tell from content. So the storage does not show which file it is.

import { free } from "../js/free.js";
import { addBeside, namesFrom, putBeside, recallBytes } from "../js/storage.js";
import { keyOf, randomBytes, seal, unseal } from "./sealing.js";

/** @import {Bytes} from "./sealing.js" */

const PARTS_MIN = 8;
const STEPS_A_DOUBLING = 4;
const LENGTH_BYTES = 4;

/** How many parts are stored when `count` are needed: 8, 10, 12, 14, 16, 20 and so on. @param {number} count */
function padded(count) {
  const step = 2 ** Math.floor(Math.log2(count)) / STEPS_A_DOUBLING;
  return Math.max(PARTS_MIN, Math.ceil(count / step) * step);
}

export class KeptParts {
  #record;
  #prefix;
  #key;
  #partBytes;
  /** How many are stored, noise included. @type {number | undefined} */
  #count;

  /** @param {string} record The name of the save's. @param {string} prefix Of the parts' names. @param {number[]} key @param {number} partBytes */
  constructor(record, prefix, key, partBytes) {
    this.#record = record;
    this.#prefix = prefix;
    this.#key = keyOf(Uint8Array.from(key));
    this.#partBytes = partBytes;
  }

  /** Gives null unless exactly this part was kept. @param {number} number */
  async recall(number) {
    const name = this.#prefix + number;
    const stored = await recallBytes(name, true).catch(() => null);
    const plain = stored && (await unseal(await this.#key, name, /** @type {Bytes} */ (stored)));
    free(stored);
    return plain && plain.subarray(LENGTH_BYTES, LENGTH_BYTES + new DataView(plain.buffer).getUint32(0));
  }

  /** Fails if the browser has no room, or if the record has gone. @type {(number: number, part: Uint8Array) => Promise<void>} */
  async keep(number, part) {
    const plain = new Uint8Array(LENGTH_BYTES + this.#partBytes);
    this.#count ??= (await namesFrom(this.#prefix)).length;
    for (; this.#count < padded(number + 1); this.#count++) await this.#store(addBeside, this.#count, await keyOf(randomBytes(32)), plain);
    new DataView(plain.buffer).setUint32(0, part.length);
    plain.set(part, LENGTH_BYTES);
    await this.#store(putBeside, number, await this.#key, plain);
    free(plain);
  }

  /** @type {(write: typeof putBeside, number: number, key: CryptoKey, plain: Bytes) => Promise<void>} */
  async #store(write, number, key, plain) {
    const name = this.#prefix + number;
    const sealed = await seal(key, name, plain);
    await write(this.#record, name, sealed);
    free(sealed);
  }
}
