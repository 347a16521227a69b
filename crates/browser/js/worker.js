// The client's worker: runs the WebAssembly, and gives it what it imports from `lantern`.

import { noticeOf } from "../../web/assets/failure.js";
import * as wasm from "shelf_browser";
import startLoader, { unpack } from "shelf_loader";
import { serve } from "../site/calls.js";
import { bookVisit } from "./bookings.js";
import { free } from "./free.js";
import { recallBytes, replaceBytes, setLocal } from "./storage.js";
import { Way } from "./way.js";

// A timer of 0 ms would wait 4.
function turns() {
  const soon = new MessageChannel();
  let timer;
  soon.port1.onmessage = () => wasm.takeTurn();
  return (milliseconds) => {
    clearTimeout(timer);
    if (milliseconds > 0) timer = setTimeout(() => wasm.takeTurn(), Math.min(Math.ceil(milliseconds), 60_000));
    else soon.port2.postMessage(0);
  };
}

async function unpacked({ loader, code }) {
  await startLoader({ module_or_path: loader });
  return unpack(new Uint8Array(code));
}

const load = async (program) => wasm.default({ module_or_path: await unpacked(program) });

// What launch.js starts another such worker for.
const JOBS = {
  unpack: unpacked,
  stretch: ({ passphrase, salt, ...program }) => load(program).then(() => wasm.stretch(passphrase, salt)),
};

onmessage = ({ data, ports }) => {
  if (!data.job) return runClient(data, ports);
  JOBS[data.job](data).then((result) => postMessage({ result }, [result.buffer]), (error) => postMessage({ failure: noticeOf(error) }));
};

async function runClient({ network, isLocal, ...program }, [page, pacer]) {
  setLocal(isLocal);
  /** The sockets that are open, or wait for their grant. */
  const sockets = new Set();
  const close = (id) => sockets.delete(id) && pacer.postMessage({ id });
  const cut = (id) => {
    close(id);
    wasm.socketClosed(id);
  };
  const way = new Way(isLocal, () => sockets.forEach(cut), (news) => page.postMessage({ news }));
  const open = async (id, url) => {
    sockets.add(id);
    const isGranted = await way.grantsDial();
    if (!sockets.has(id)) return;
    if (isGranted) pacer.postMessage({ id, url });
    else cut(id);
  };
  globalThis.lantern = {
    crashed: (place) => postMessage({ failure: place }),
    networkFile: () => network,
    turnIn: turns(),
    open,
    send: (id, bytes, after) =>
      pacer.postMessage({ id, bytes, at: after && performance.timeOrigin + performance.now() + after }, [bytes.buffer]),
    close,
    bookVisit,
    recallBytes,
    replaceBytes,
  };
  try {
    await load(program);
    pacer.onmessage = ({ data: { news, id, value } }) => {
      wasm[news](id, value);
      // The module has its own copy, so this one need not wait for the garbage collector.
      if (value instanceof Uint8Array) free(value);
    };
    await way.join();
    serve(page, wasm, way);
    postMessage({});
  } catch (error) {
    postMessage({ failure: String(error), isUnsupported: error instanceof WebAssembly.CompileError });
  }
}
