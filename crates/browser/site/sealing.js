// @ts-check
// AES-GCM by the browser, which does it on a thread of its own. In the client's module it would delay the links.

import { free } from "../js/free.js";

const NONCE_BYTES = 12;
const TAG_BYTES = 16;
const SEAL_BYTES = NONCE_BYTES + TAG_BYTES;

/** @typedef {Uint8Array<ArrayBuffer>} Bytes */

/** @param {number} count */
export const randomBytes = (count) => crypto.getRandomValues(new Uint8Array(count));

/** @param {Bytes} bytes */
export const keyOf = (bytes) => crypto.subtle.importKey("raw", bytes, "AES-GCM", false, ["encrypt", "decrypt"]);

/** @type {(iv: Bytes, name: string) => AesGcmParams} A record opens only under the name that it was sealed for. */
const mode = (iv, name) => ({ name: "AES-GCM", iv, additionalData: new TextEncoder().encode(name) });

/** @type {(key: CryptoKey, name: string, plain: Bytes) => Promise<Bytes>} */
export async function seal(key, name, plain) {
  const sealed = new Uint8Array(plain.length + SEAL_BYTES);
  const nonce = randomBytes(NONCE_BYTES);
  sealed.set(nonce);
  const encrypted = new Uint8Array(await crypto.subtle.encrypt(mode(nonce, name), key, plain));
  sealed.set(encrypted, NONCE_BYTES);
  free(encrypted);
  return sealed;
}

/** Gives null for another key, another name or any damage. @type {(key: CryptoKey, name: string, sealed: Bytes) => Promise<Bytes | null>} */
export async function unseal(key, name, sealed) {
  const plain = crypto.subtle.decrypt(mode(sealed.subarray(0, NONCE_BYTES), name), key, sealed.subarray(NONCE_BYTES));
  return plain.then((it) => new Uint8Array(it), () => null);
}

/** Gives a way to make names that tell nothing of their texts without `bytes`. @type {(bytes: Bytes) => Promise<(text: string) => Promise<string>>} */
export async function disguiser(bytes) {
  const key = await crypto.subtle.importKey("raw", bytes, "HKDF", false, ["deriveBits"]);
  const encoder = new TextEncoder();
  return async (text) => {
    const mode = { name: "HKDF", hash: "SHA-256", salt: encoder.encode(text), info: encoder.encode("lanternshelf-record-name") };
    return new BigUint64Array(await crypto.subtle.deriveBits(mode, key, 128)).join("-");
  };
}
