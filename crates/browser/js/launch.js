// Starts the client's worker and its pacer, from the page's thread.

import { resource } from "./resources.js";

export class NoWebAssembly extends Error {}

// From a blob, a worker has the page's security policy, and works from the disk too.
const workerOf = (source) => new Worker(URL.createObjectURL(new Blob([source], { type: "text/javascript" })));

// Gives the port that site/calls.js serves. Nothing is connected to until a call starts the client.
// If the client crashes later, its links are closed and `onCrash` gets the error.
export async function launch(onCrash = reportError) {
  if (!globalThis.WebAssembly || !globalThis.DecompressionStream) throw new NoWebAssembly();
  const [client, pacer, loader, code, network] = await Promise.all([
    ...["worker.js", "pacer.js"].map(async (name) => workerOf(await (await resource(name)).text())),
    ...["shelf_loader.wasm", "shelf_browser.lzma"].map(async (name) => (await resource(name)).arrayBuffer()),
    resource("network.toml").then((it) => it.text()),
  ]);
  const end = () => [client, pacer].forEach((worker) => worker.terminate());
  // A page that is kept for the Back button would hold its links open, and miss other tabs' bridges.
  addEventListener("pagehide", ({ persisted }) => persisted && end());
  addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
  const [calls, sockets] = [new MessageChannel(), new MessageChannel()];
  const isLocal = !/^https?:$/.test(location.protocol);
  pacer.postMessage(0, [sockets.port1]);
  client.postMessage({ loader, code, network, isLocal }, [code, calls.port1, sockets.port2]);
  return new Promise((resolve, fail) => {
    client.onmessage = ({ data: { failure, isUnsupported } }) => {
      if (failure) {
        end();
        return fail(isUnsupported ? new NoWebAssembly(failure) : new Error(failure));
      }
      fail = onCrash;
      resolve(calls.port2);
    };
  });
}
