// Run with `node --test`. Tabs share a real vault, on a stand-in for the browser's database.

import assert from "node:assert/strict";
import test, { mock } from "node:test";

/** What the browser has stored, by name. */
const values = new Map();

/** As much of IndexedDB as js/storage.js needs. A range of names is their prefix. */
function database() {
  const answered = (result) => {
    const request = { result };
    queueMicrotask(() => request.onsuccess?.({ target: request }));
    return request;
  };
  const namesFrom = (prefix) => [...values.keys()].filter((name) => name.startsWith(prefix));
  const store = {
    get: (name) => answered(values.get(name)),
    put: (value, name) => values.set(name, value),
    count: (name) => answered(Number(values.has(name))),
    getAllKeys: (prefix) => answered(namesFrom(prefix)),
    delete: (prefix) => namesFrom(prefix).forEach((name) => values.delete(name)),
  };
  function transaction() {
    const running = { objectStore: () => store };
    setTimeout(() => running.oncomplete());
    return running;
  }
  return { open: () => answered({ transaction, close() {} }) };
}

globalThis.location = { protocol: "https:" };
globalThis.navigator ??= {};
globalThis.IDBKeyRange = { bound: (prefix) => prefix };
globalThis.indexedDB = database();
// A keeper's own timer would keep the process running.
mock.method(globalThis, "setInterval", () => 0);
const { Keeper } = await import("./keeper.js");
const { keyOf, seal } = await import("./sealing.js");

const [SALT, KEY] = [new Uint8Array(16), new Uint8Array(32)];

/** A running client that follows these feeds. Its snapshot is always new, as when headlines come. */
function client(...follows) {
  const feeds = new Set(follows);
  return {
    feeds,
    follows: () => [...feeds].join("\n"),
    snapshot: () => crypto.getRandomValues(new Uint8Array(16)),
    restore: (_, lines) => lines.split("\n").filter(Boolean).forEach((feed) => feeds.add(feed)),
    sealedName: (name) => name,
  };
}

async function unlockedTab(...follows) {
  const tab = { keeper: new Keeper(1024, (own) => own), reader: client(...follows) };
  await tab.keeper.attach(tab.reader);
  await tab.keeper.unlock(SALT, KEY, true);
  return tab;
}

test("B3524: a tab that restarts its client stores its new follows, and none that another tab has ended", async () => {
  const first = await unlockedTab("ended", "kept");
  const second = await unlockedTab();
  second.reader.feeds.delete("ended");
  await second.keeper.saveFollows();

  first.keeper.detach();
  await first.keeper.attach(client(...first.reader.feeds, "new"));
  await first.keeper.saveFollows();

  assert.deepEqual([...(await unlockedTab()).reader.feeds], ["kept", "new"]);
});

test("B5047: the saves of version 0.8 are still there, and of two for one file the further", async () => {
  values.clear();
  const key = new Uint8Array(32).fill(7);
  const save = (id, link) => ({ id, key: [...key], link, name: "a.bin", size: 1 << 20, started: 1 });
  const saves = [save("behind", "twice"), save("ahead", "twice"), save("alone", "once")];
  const sealed = async (key, name, bytes) => seal(await keyOf(key), name, Uint8Array.of(0, 0, bytes.length >> 8, bytes.length, ...bytes));
  const text = new TextEncoder().encode(JSON.stringify({ format: 1, follows: ["feed"], saves, snapshotBytes: 0 }));
  values.set("vault", Uint8Array.of(...SALT, ...(await sealed(KEY, "vault", text))));
  for (const name of ["behind 0", "ahead 0", "ahead 1", "alone 0"]) values.set(`vault part ${name}`, await sealed(key, `vault part ${name}`, [42]));

  const { keeper, reader } = await unlockedTab();
  assert.deepEqual([...reader.feeds], ["feed"]);
  assert.deepEqual((await keeper.saves.list()).map(({ id }) => id).sort(), ["ahead", "alone"]);
  assert.ok(!values.has("vault part behind 0"));
  const kept = await keeper.saves.take("twice", false, () => {});
  assert.deepEqual([...(await kept.parts.recall(1))], [42]);
  await kept.remove();
  assert.deepEqual((await keeper.saves.list()).map(({ id }) => id), ["alone"]);
});

test("B5047: words that were meant to unlock a vault never make one", async () => {
  values.clear();
  const keeper = new Keeper(1024, (own) => own);
  await keeper.attach(client());
  await assert.rejects(keeper.unlock(SALT, KEY, false), { message: "kept-is-deleted" });
  assert.equal(values.size, 0);
});

test("B5047: a part is made of a download's bytes only where they hold all of it", async () => {
  const { partsIn } = await import("./gathering.js");
  const runs = [{ start: 12, end: 21, at: 15 }, { start: 0, end: 3, at: 1 }, { start: 2, end: 10, at: 5 }];
  const parts = partsIn(new Blob(["#abc#cdefghij##mnopqrstu"]), runs, 4);
  const texts = await Promise.all([...parts].map(async ([number, blob]) => [number, await blob.text()]));
  assert.deepEqual(texts, [[0, "abcd"], [1, "efgh"], [3, "mnop"], [4, "qrst"]]);
});
