// Run with `node --test`. Tabs share a real vault, on a stand-in for the browser's database.

import assert from "node:assert/strict";
import test, { mock } from "node:test";

/** As much of IndexedDB as js/storage.js needs to read and replace a value. */
function database() {
  const values = new Map();
  const answered = (result) => {
    const request = { result };
    queueMicrotask(() => request.onsuccess({ target: request }));
    return request;
  };
  const store = { get: (name) => answered(values.get(name)), put: (value, name) => values.set(name, value) };
  function transaction() {
    const running = { objectStore: () => store };
    setTimeout(() => running.oncomplete());
    return running;
  }
  return { open: () => answered({ transaction, close() {} }) };
}

globalThis.location = { protocol: "https:" };
globalThis.navigator ??= {};
globalThis.indexedDB = database();
// A keeper's own timer would keep the process running.
mock.method(globalThis, "setInterval", () => 0);
const { Keeper } = await import("./keeper.js");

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
