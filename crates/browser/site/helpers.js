// Starts and ends the workers that the client's worker asks for: one for each parse, and one for each save.

import { make } from "../../web/assets/view.js";
import { SAVE_MEMORY_BYTES } from "./gathering.js";
import { isFromDisk } from "./parts.js";
import saverSource from "./saver.js" with { type: "text" };

/** By then the browser's download has a hold of its own on the file. */
const HANDOVER_MS = 10_000;
const [NUDGE_BYTES, NUDGE_MS, NUDGES_MAX] = [128 << 20, 500, 40];

const collected = new FinalizationRegistry((watch) => (watch.isCollected = true));
export const addressOf = (source) => URL.createObjectURL(new Blob([source], { type: "text/javascript" }));
const saverAddress = addressOf(saverSource);

export let supplyParserCode;
const parserCode = new Promise((resolve) => (supplyParserCode = resolve));
let parser;

/** The new worker talks to the client's on `line`. Any message on `leash` ends it. */
export function startHelper({ helper, ...task }, [line, leash]) {
  ({ parser: startParser, saver: startSaver })[helper](task, line, leash);
}

function leashed(address, leash) {
  const worker = new Worker(address);
  leash.onmessage = () => (worker.terminate(), leash.close());
  worker.onerror = (event) => (event.preventDefault(), leash.postMessage("failed"));
  return worker;
}

async function startParser({ command }, line, leash) {
  parser ??= parserCode.then(async ([source, code]) => [addressOf(source), await WebAssembly.compile(code)]);
  try {
    const [address, module] = await parser;
    leashed(address, leash).postMessage({ module, command }, [line]);
  } catch {
    leash.postMessage("failed");
  }
}

function startSaver({ name, size, isKept }, line, leash) {
  // A kept save reaches the saver only seconds before its download, so memory would spare a large one no copy on the disk.
  const memoryBytes = isKept && size > SAVE_MEMORY_BYTES ? 0 : SAVE_MEMORY_BYTES;
  const worker = leashed(saverAddress, leash);
  // Chromium gives a local file's workers origins of their own, so their addresses are of no use here.
  worker.postMessage({ wantsBlob: isFromDisk, memoryBytes }, [line]);
  worker.onmessage = async ({ data: { file, isSpooled } }) => {
    if (isFromDisk && !(await isReadable(file))) return leash.postMessage("failed");
    const href = isFromDisk ? URL.createObjectURL(file) : file;
    const letGo = releaser(href, worker, isFromDisk && watched(file));
    const handOver = downloader(href, name);
    handOver();
    // No browser tells whether it took the download, so the file is held for another try. A copy on the disk must go.
    if (isSpooled) letGo();
    leash.onmessage = isSpooled ? null : follower(handOver, letGo);
    leash.postMessage(isSpooled ? "done" : "held");
  };
}

// These are made apart from the blob, since a closure beside it could keep it from being collected.
const downloader = (href, name) => () => make("a", { href, download: name }).click();
const releaser = (href, worker, blob) => () => setTimeout(release, HANDOVER_MS, href, worker, blob);
const follower = (handOver, letGo) => ({ data }) => (data === "again" ? handOver() : letGo());

const isReadable = (blob) => blob.slice(-1).arrayBuffer().then(() => true, () => false);

function watched(blob) {
  const watch = { isCollected: false };
  collected.register(blob, watch);
  return watch;
}

/** A blob's file lasts until the blob is collected. Buffers that are never touched bring that on, and cost no memory. */
async function release(href, worker, blob) {
  URL.revokeObjectURL(href);
  worker.terminate();
  for (let tries = 0; blob && !blob.isCollected && tries < NUDGES_MAX; tries++) {
    blob.nudge = new ArrayBuffer(NUDGE_BYTES);
    await new Promise((resolve) => setTimeout(resolve, NUDGE_MS));
  }
}
