// Values by name, kept in IndexedDB. Where a browser refuses that, guards last as long as the page.
//
// Other files that are opened from the disk can read and write a local page's storage. So only
// what src/storage.rs or site/sealing.js has sealed goes there.

const DATABASE = "lanternshelf";
const STORE = "kept";
export const SETTINGS = "settings 1";
// With no bridges in its database, a page of 0.6 connects directly. With these it cannot start.
const MOVED = { bridges: "in the bucket", isAnswered: true };
// What could not be stored, or must not be.
const memory = new Map();
let isLocal = !/^https?:$/.test(location.protocol);

// A worker cannot tell from its own address.
export function setLocal(value) {
  isLocal = value;
}

// Stores what `change` makes of a value, as one step among all tabs, and gives that. It fails if
// the browser does. A local page stores nothing.
export async function update(name, change) {
  let value;
  if (!isLocal) await exchange(name, (old) => (value = change(old)));
  if (buckets() && value?.bridges) await transact((store) => store.put(MOVED, name), "readwrite", indexedDB);
  return value;
}

// It writes nothing, and gives none if it cannot read.
export async function storedBridges() {
  let stored;
  if (!isLocal) await transact((store) => (stored = store.get(SETTINGS)), "readonly").catch(() => (stored = null));
  return stored?.result?.bridges ?? "";
}

export const remove = (name) => transact((store) => store.delete(name));

export const recallBytes = async (name, isSealed) => asBytes(await access(name, isSealed, () => undefined));

export async function replaceBytes(name, isSealed, old, bytes) {
  const isOld = (value) => asBytes(value).length === old.length && old.every((byte, at) => byte === value[at]);
  return isOld(await access(name, isSealed, (value) => (isOld(value) ? bytes : undefined)));
}

const startingWith = (prefix) => IDBKeyRange.bound(prefix, `${prefix}\uffff`);

export async function namesFrom(prefix) {
  let names;
  await transact((store) => (names = store.getAllKeys(startingWith(prefix))), "readonly");
  return /** @type {string[]} */ (names.result);
}

export const removeFrom = (...prefixes) => transact((store) => prefixes.forEach((prefix) => store.delete(startingWith(prefix))));

// Does `work`, unless the record `owner` has gone. So what is erased stays erased.
const beside = (owner, work) =>
  transact((store) => {
    store.count(owner).onsuccess = ({ target }) => (target.result > 0 ? work(store) : store.transaction.abort());
  });

// Stores something sealed, which belongs to the record `owner`.
export const putBeside = (owner, name, bytes) => beside(owner, (store) => store.put(bytes, name));

// The same, but what another tab has stored under that name stays.
export const addBeside = (owner, name, bytes) =>
  beside(owner, (store) => {
    store.count(name).onsuccess = ({ target }) => target.result === 0 && store.put(bytes, name);
  });

// Whether bridges, or the choice of none, are kept under a passphrase.
export async function hasSealed() {
  let names;
  await transact((store) => (names = store.getAllKeys())).catch(() => (names = null));
  return Boolean(names?.result.some((name) => String(name).endsWith(" sealed bridges")));
}

// Erases everything, a lost passphrase's records too. Stop the client first.
export async function forget() {
  memory.clear();
  await transact((store) => store.clear(), "readwrite", indexedDB);
  await buckets()?.delete(DATABASE);
}

// Version 0.6 used no bucket. A tab of that version may still run, and only its bridges count then.
export async function moveIntoBucket() {
  if (!buckets() || !(await indexedDB.databases()).some(({ name }) => name === DATABASE)) return;
  let names, values;
  await transact((store) => ([names, values] = [store.getAllKeys(), store.getAll()]), "readonly", indexedDB);
  for (const [at, name] of names.result.entries()) {
    const old = values.result[at];
    if (old.bridges === MOVED.bridges) continue;
    await exchange(name, (value) => (value === undefined || old.bridges ? old : undefined));
    if (old.bridges) await transact((store) => store.put(MOVED, name), "readwrite", indexedDB);
    else await transact((store) => store.delete(name), "readwrite", indexedDB);
  }
}

// Chromium's log keeps what a database has dropped, but a bucket's files go with it.
const buckets = () => (isLocal ? undefined : navigator.storageBuckets);

const asBytes = (value) => (value instanceof Uint8Array ? value : new Uint8Array());

// Gives the value, and in the same step stores what `change` returns for it, unless that is undefined.
async function exchange(name, change) {
  let old;
  await transact((store) => {
    store.get(name).onsuccess = ({ target }) => {
      const value = change((old = target.result));
      if (value !== undefined) store.put(value, name);
    };
  });
  return old;
}

// Whoever gives a passphrase relies on what it keeps, so that never falls back to memory.
async function access(name, isSealed, change) {
  const inMemory = () => {
    const old = memory.get(name);
    const value = change(old);
    if (value !== undefined) memory.set(name, value);
    return old;
  };
  if (isSealed) return exchange(name, change);
  if (isLocal || memory.has(name)) return inMemory();
  let stored;
  return exchange(name, (old) => change((stored = old))).catch(() => {
    // A full disk can still be read.
    if (stored !== undefined) memory.set(name, stored);
    return inMemory();
  });
}

// It connects each time, since clearing the site's data closes a connection for good.
async function transact(work, mode = "readwrite", factory = undefined) {
  factory ??= (await buckets()?.open(DATABASE))?.indexedDB ?? indexedDB;
  const database = await new Promise((resolve, reject) => {
    const opening = factory.open(DATABASE, 1);
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
    opening.onsuccess = () => resolve(opening.result);
    opening.onerror = () => reject(opening.error);
  });
  const transaction = database.transaction(STORE, mode, { durability: "strict" });
  database.close();
  await new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () => reject(transaction.error);
    work(transaction.objectStore(STORE));
  });
}
