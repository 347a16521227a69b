// Values by name, kept in IndexedDB. Where a browser refuses that, they last as long as the page.
//
// Other files that are opened from the disk can read and write a local page's storage. So only
// what src/storage.rs has sealed goes there.

const STORE = "kept";
// What could not be stored, or must not be.
const memory = new Map();
let isLocal = !/^https?:$/.test(location.protocol);
let database;

// A worker cannot tell from its own address.
export function setLocal(value) {
  isLocal = value;
}

export const recall = (name) => access(name, false, () => undefined);

export async function remember(name, value) {
  await access(name, false, () => value ?? null);
}

export const recallBytes = async (name, isSealed) => asBytes(await access(name, isSealed, () => undefined));

export async function replaceBytes(name, isSealed, old, bytes) {
  const isOld = (value) => asBytes(value).length === old.length && old.every((byte, at) => byte === value[at]);
  return isOld(await access(name, isSealed, (value) => (isOld(value) ? bytes : undefined)));
}

// Whether anything is kept under a passphrase.
export async function hasSealed() {
  let names;
  await transact((store) => (names = store.getAllKeys())).catch(() => (names = null));
  return Boolean(names?.result.some((name) => String(name).endsWith(" sealed guards")));
}

// Erases everything, a lost passphrase's records too. Stop the client first.
export async function forget() {
  memory.clear();
  await transact((store) => store.clear());
}

const asBytes = (value) => (value instanceof Uint8Array ? value : new Uint8Array());

// Gives the value, and in the same step stores what `change` returns for it, unless that is undefined.
async function access(name, isSealed, change) {
  let old = memory.get(name);
  const apply = (put) => {
    const value = change(old);
    if (value !== undefined) put(value);
  };
  if ((isSealed || !isLocal) && !memory.has(name)) {
    try {
      await transact((store) => {
        store.get(name).onsuccess = ({ target }) => {
          old = target.result;
          apply((value) => store.put(value, name));
        };
      });
      return old;
    } catch {
      // The disk is full, or storage is turned off.
    }
  }
  apply((value) => memory.set(name, value));
  return old;
}

async function transact(work) {
  database ??= new Promise((resolve, reject) => {
    const opening = indexedDB.open("lanternshelf", 1);
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
    opening.onsuccess = () => resolve(opening.result);
    opening.onerror = () => reject(opening.error);
  });
  const transaction = (await database).transaction(STORE, "readwrite");
  await new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () => reject(transaction.error);
    work(transaction.objectStore(STORE));
  });
}
