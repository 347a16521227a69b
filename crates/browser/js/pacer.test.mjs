// Run with `node --test`.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import test from "node:test";
import { runInNewContext } from "node:vm";

// The pacer with one socket that drains only when told to, on a clock that moves only when told to.
function pacer() {
  const [sent, told, timers] = [[], [], new Set()];
  const client = { postMessage: (news) => told.push(news) };
  const socket = {
    readyState: 1,
    bufferedAmount: 0,
    send({ length }) {
      sent.push([now, length]);
      this.bufferedAmount += length;
    },
    close() {},
  };
  let now = 0;
  const scope = {
    performance: { timeOrigin: 0, now: () => now },
    WebSocket: Object.assign(function () { return socket; }, { OPEN: 1 }),
    setTimeout: (ring, wait) => [...timers.add({ ring, at: now + wait })].pop(),
    clearTimeout: (timer) => timers.delete(timer),
  };
  runInNewContext(readFileSync(new URL("pacer.js", import.meta.url), "utf8"), scope);
  scope.onmessage({ ports: [client] });
  const ask = (data) => client.onmessage({ data: { id: 1, ...data } });
  ask({ url: "wss://example.org/" });
  function runUntil(end) {
    while (now < end) {
      now++;
      for (const timer of [...timers]) if (timer.at <= now && timers.delete(timer)) timer.ring();
    }
  }
  return { ask, runUntil, sent, told, socket, timers };
}

test("batches leave in order, never early, in messages that a guard takes", () => {
  const { ask, runUntil, sent } = pacer();
  for (const [at, length] of [[30, 70_000], [0, 5], [80, 9]]) ask({ at, bytes: new Uint8Array(length) });
  runUntil(100);
  assert.deepEqual(sent, [[30, 65_536], [30, 4464], [30, 5], [80, 9]]);
});

test("only bytes that have left are reported, and a closed link leaves no timer", () => {
  const { ask, runUntil, told, socket, timers } = pacer();
  ask({ at: 0, bytes: new Uint8Array(300_000) });
  runUntil(1000);
  assert.equal(told.length, 0);
  socket.bufferedAmount = 100_000;
  runUntil(2000);
  assert.deepEqual(told.map(({ news, value }) => [news, value]), [["socketSent", 200_000]]);
  ask({ at: 2030, bytes: new Uint8Array(1) });
  ask({});
  assert.equal(timers.size, 0);
});
