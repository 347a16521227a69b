// @ts-check
// The parts of the player that need no browser: `node --test`.

// @ts-expect-error The type check has no types of Node's.
import assert from "node:assert/strict";
// @ts-expect-error As above.
import { test } from "node:test";
import { outlook } from "./outlook.js";
import { ReadAhead } from "./read-ahead.js";

const MEBIBYTE = 1 << 20;
/** @param {number} offset */
const byteAt = (offset) => (offset * 31 + (offset >> 15)) % 251;
const settled = () => new Promise((resolve) => setTimeout(resolve, 0));

/** A file whose fetches come in uneven parts, and are counted. @param {number} size */
function filmOf(size) {
  const line = { fetched: 0, fetches: 0, isCut: false, closing: new AbortController() };
  /** @type {import("./read-ahead.js").Stream} */
  async function* stream(from, signal) {
    line.fetches++;
    while (from < size) {
      signal.throwIfAborted();
      if (line.isCut) throw new Error("cut");
      const part = Uint8Array.from({ length: Math.min(20_001, size - from) }, (_, at) => byteAt(from + at));
      from += part.length;
      line.fetched += part.length;
      yield part;
    }
  }
  return { line, bytes: new ReadAhead({ size, stream, rate: () => 100_000, closed: line.closing.signal, aheadBytes: MEBIBYTE }) };
}

/** @type {(bytes: ReadAhead, from: number, to: number) => Promise<void>} */
async function expectRead(bytes, from, to) {
  const read = await bytes.read(from, to);
  assert.ok(read.length === to - from && read.every((byte, at) => byte === byteAt(from + at)), `${from} to ${to}`);
}

test("playing through fetches each byte once, and never too far ahead", async () => {
  const size = 5 * MEBIBYTE + 7;
  const { line, bytes } = filmOf(size);
  bytes.turnTo(0);
  for (let from = 0; from < size; from += 70_000) {
    await expectRead(bytes, from, Math.min(from + 70_000, size));
    await settled();
    assert.ok(line.fetched >= Math.min(size, from + MEBIBYTE) && line.fetched < from + 1.2 * MEBIBYTE, `${line.fetched} at ${from}`);
  }
  assert.deepEqual([line.fetched, line.fetches], [size, 1]);
  assert.equal(bytes.heldFrom(0), 0, "what was played long ago is let go");
});

test("sound that lies far from its picture has a fetch of its own", async () => {
  const { line, bytes } = filmOf(8 * MEBIBYTE);
  bytes.turnTo(0);
  for (let step = 0; step < 60; step++) {
    await expectRead(bytes, step * 50_000, (step + 1) * 50_000);
    await expectRead(bytes, 6 * MEBIBYTE + step * 5000, 6 * MEBIBYTE + (step + 1) * 5000);
    await settled();
  }
  assert.ok(line.fetches <= 4, `${line.fetches} fetches`);
});

test("any seeks give the right bytes", async () => {
  const size = 6 * MEBIBYTE + 1;
  const { bytes } = filmOf(size);
  let seed = 1;
  /** @param {number} below */
  const random = (below) => (seed = (seed * 48_271) % 2_147_483_647) % below;
  for (let turn = 0; turn < 100; turn++) {
    const from = random(size);
    if (random(2)) bytes.turnTo(from);
    await expectRead(bytes, from, Math.min(size, from + random(turn % 10 ? 100_000 : 2 * MEBIBYTE)));
    if (random(2)) await settled();
  }
});

test("a read outlasts an outage and says why it waits, and a seek gives it up", async () => {
  const { line, bytes } = filmOf(4 * MEBIBYTE);
  line.isCut = true;
  const givenUp = assert.rejects(bytes.read(0, 10), { name: "AbortError" });
  bytes.turnTo(3 * MEBIBYTE);
  await givenUp;
  const reading = expectRead(bytes, 3 * MEBIBYTE, 3 * MEBIBYTE + 10);
  await settled();
  assert.equal(bytes.failure?.message, "cut");
  line.isCut = false;
  await reading;
  assert.equal(bytes.failure, null);
  line.closing.abort();
});

test("the wait counts each step of a visit, and what can be kept", () => {
  const film = { secondsLeft: 100, byteRate: 10, heldBytes: 0, heldBytesMax: 1000 };
  assert.deepEqual(outlook(film, [[10, Infinity]]), { waitSeconds: 0, fits: true });
  assert.deepEqual(outlook(film, [[5, Infinity]]), { waitSeconds: 100, fits: true });
  assert.deepEqual(outlook({ ...film, heldBytes: 250 }, [[5, Infinity]]), { waitSeconds: 50, fits: true });
  assert.equal(outlook({ ...film, heldBytesMax: 499 }, [[5, Infinity]]).fits, false);
  const visit = [[40, 20], [5, Infinity]];
  assert.deepEqual(outlook(film, visit), { waitSeconds: 0, fits: true });
  assert.equal(outlook({ ...film, heldBytesMax: 100 }, visit).fits, false);
});
