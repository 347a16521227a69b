// Starts the client's worker and its pacer, from the page's thread.

import { Failure } from "../../web/assets/failure.js";
import { resource } from "./resources.js";

export class NoWebAssembly extends Error {}

// From a blob, a worker has the page's security policy, and works from the disk too.
const workerOf = (source) => new Worker(URL.createObjectURL(new Blob([source], { type: "text/javascript" })));

/** What it takes to run the client's module once more. */
let program;

// In the client's own worker such a job would stall the links, and keep its memory for good.
function doApart(job) {
  const worker = workerOf(program.source);
  worker.postMessage({ loader: program.loader, code: program.code, ...job });
  return new Promise((resolve, fail) => {
    worker.onmessage = ({ data: { result, failure } }) => (result ? resolve(result) : fail(new Failure(failure)));
    worker.onerror = () => fail(new Failure("the-browser-has-too-little"));
  }).finally(() => worker.terminate());
}

// The key of a passphrase.
export const stretch = (passphrase, salt) => doApart({ job: "stretch", passphrase, salt });

// A module that scripts/site has packed with LZMA.
export const unpackModule = (code) => doApart({ job: "unpack", code });

// Gives the port that site/calls.js serves. Nothing is connected to until a call starts the client.
// If the client crashes later, its links are closed and `onCrash` gets the error.
export async function launch(onCrash = reportError) {
  if (!globalThis.WebAssembly) throw new NoWebAssembly();
  const [source, pacerSource, loader, code, network] = await Promise.all([
    ...["worker.js", "pacer.js"].map(async (name) => (await resource(name)).text()),
    ...["shelf_loader.wasm", "shelf_browser.lzma"].map(async (name) => (await resource(name)).arrayBuffer()),
    resource("network.toml").then((it) => it.text()),
  ]);
  program = { source, loader, code };
  const [client, pacer] = [source, pacerSource].map(workerOf);
  const end = () => [client, pacer].forEach((worker) => worker.terminate());
  // A page that is kept for the Back button would hold its links open, and miss other tabs' bridges.
  addEventListener("pagehide", ({ persisted }) => persisted && end());
  addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
  const [calls, sockets] = [new MessageChannel(), new MessageChannel()];
  const isLocal = !/^https?:$/.test(location.protocol);
  pacer.postMessage(0, [sockets.port1]);
  client.postMessage({ loader, code, network, isLocal }, [calls.port1, sockets.port2]);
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
