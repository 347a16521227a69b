// The client's worker: runs the WebAssembly, and gives it what it imports from `lantern`.

import * as wasm from "shelf_browser";
import startLoader, { unpack } from "shelf_loader";
import { serve } from "../site/calls.js";
import { recallBytes, replaceBytes, setLocal, storedBridges } from "./storage.js";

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

onmessage = async ({ data: { loader, code, network, isLocal }, ports: [page, pacer] }) => {
  setLocal(isLocal);
  let known = [];
  const dialling = new Set();
  // A tab that was frozen may dial before its page hears that another has set bridges.
  new BroadcastChannel("bridges").onmessage = ({ data }) => {
    // On the disk the message lacks the lines.
    if (data?.bridges ? !known.includes(data.bridges) : !known.some(Boolean)) known = [];
  };
  const open = async (id, url) => {
    dialling.add(id);
    const stored = await storedBridges();
    if (!dialling.delete(id)) return;
    if (!known.includes(stored)) wasm.socketClosed(id);
    else pacer.postMessage({ id, url });
  };
  globalThis.lantern = {
    crashed: (place) => postMessage({ failure: `it crashed at ${place}` }),
    networkFile: () => network,
    turnIn: turns(),
    open,
    send: (id, bytes, after) =>
      pacer.postMessage({ id, bytes, at: after && performance.timeOrigin + performance.now() + after }, [bytes.buffer]),
    close: (id) => dialling.delete(id) || pacer.postMessage({ id }),
    recallBytes,
    replaceBytes,
  };
  try {
    await startLoader({ module_or_path: loader });
    await wasm.default({ module_or_path: unpack(new Uint8Array(code)) });
    pacer.onmessage = ({ data: { news, id, value } }) => {
      wasm[news](id, value);
      // The module has its own copy, so this one need not wait for the garbage collector.
      (value?.buffer ?? value)?.transfer?.(0);
    };
    serve(page, wasm, async (chosen) => (known = ["", chosen, await storedBridges()]));
    postMessage({});
  } catch (error) {
    postMessage({ failure: String(error), isUnsupported: error instanceof WebAssembly.CompileError });
  }
};
