// Answers the page's calls, in the client's worker. A reply that is a string is JSON.

import { forget, hasSealed } from "../js/storage.js";
import { Helper } from "./helper.js";
import { Save } from "./saves.js";

const STREAMS_MAX = 8;

export function serve(page, wasm, way) {
  /** How to cancel each call that the client is working on. */
  const running = new Map();
  /** Each has the `choice` that it was asked for with. */
  let saves = [];
  /** The files that a player is reading, by number. */
  const streams = new Map();
  let lastStream = 0;
  let reader = null;
  /** What the next client takes over from the last. */
  let follows = "";
  let starts = 0;
  let onStart;
  let started = new Promise((resolve) => (onStart = resolve));

  globalThis.startParser = (command) => new Helper(page, { helper: "parser", command });

  function hangUp() {
    if (!reader) return;
    running.forEach((cancel) => cancel());
    saves.splice(0).forEach((save) => save.cancel());
    for (const stream of streams.keys()) own["close-stream"]({ stream });
    follows = reader.follows();
    reader.free();
    reader = null;
    started = new Promise((resolve) => (onStart = resolve));
  }

  const withoutClient = {
    lanes: () => wasm.lanes(),
    "bridge-lines": ({ text }) => wasm.bridgeLines(text),
    "hang-up": hangUp,
    "tell-other-tabs": (news) => way.withdrawFromOthers(news),
    // WebKit gives a local page and its workers a storage each, and the records are in this one's.
    "has-sealed": hasSealed,
    forget,
    async start({ lane, steady, bridges, areBridgesNew, needsBridges, passphrase }) {
      hangUp();
      const chosen = await way.choose(bridges, areBridgesNew);
      reader = await wasm.Reader.start(lane, steady, chosen, areBridgesNew, needsBridges, passphrase, follows);
      starts++;
      onStart();
      return { bridges: reader.bridges() };
    },
  };

  const own = {
    state: () => ({ ...JSON.parse(reader.state(starts)), saveFolder: "", transfers: saves.map(({ view }) => view) }),
    media: (body, cancelled) => reader.media(JSON.stringify(body), cancelled),
    async "open-stream"({ choice, from }, cancelled) {
      const stream = await reader.stream(JSON.stringify(choice), from, cancelled);
      // The page closes each, unless it gave up on this call just as it was answered.
      if (streams.size >= STREAMS_MAX) own["close-stream"]({ stream: streams.keys().next().value });
      streams.set(++lastStream, stream);
      return lastStream;
    },
    "next-bytes"({ stream }, cancelled) {
      if (!streams.has(stream)) throw new Error("the fetch failed part of the way");
      return streams.get(stream).next(cancelled);
    },
    "close-stream"({ stream }) {
      streams.get(stream)?.free();
      streams.delete(stream);
    },
    "saved-share": () => 0,
    async save(body, cancelled) {
      const choice = JSON.stringify(body);
      const download = await reader.download(choice, cancelled);
      const same = saves.find((it) => it.choice === choice && it.view.phase !== "done");
      if (same) same.resume();
      else saves.push(Object.assign(new Save(download, page), { choice }));
    },
    steer({ transfer, action }) {
      const save = saves.find(({ view }) => view.id === transfer);
      if (action === "pause" || action === "resume") return save?.[action]();
      if (action === "cancel" && save?.view.phase === "done") throw new Error("it finished before it could be cancelled");
      save?.cancel();
      saves = saves.filter((it) => it !== save);
    },
  };

  async function answer(id, name, body) {
    if (name in withoutClient) return { reply: await withoutClient[name](body) };
    let isAborted = false;
    const cancelled = new Promise((resolve) => running.set(id, () => resolve((isAborted = true))));
    try {
      while (!reader) await started;
      return { reply: await (name in own ? own[name](body, cancelled) : reader.call(name, JSON.stringify(body), cancelled)) };
    } catch (error) {
      if (isAborted) return { isAborted };
      throw error;
    } finally {
      running.get(id)();
      running.delete(id);
    }
  }

  page.onmessage = async ({ data: { id, name, body } }) => {
    if (!name) return running.get(id)?.();
    const outcome = await answer(id, name, body).catch((error) => ({ failure: error.message }));
    page.postMessage({ id, ...outcome }, outcome.reply instanceof Uint8Array ? [outcome.reply.buffer] : []);
  };
}
