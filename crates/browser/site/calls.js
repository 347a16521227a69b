// Answers the page's calls, in the client's worker. A reply that is a string is JSON.

import { Failure, noticeOf } from "../../web/assets/failure.js";
import { forget, hasSealed } from "../js/storage.js";
import { Helper } from "./helper.js";
import { Keeper } from "./keeper.js";
import { SaveList } from "./save-list.js";

const STREAMS_MAX = 8;

export function serve(page, wasm, way) {
  /** How to cancel each call that the client is working on. */
  const running = new Map();
  const keeper = new Keeper(wasm.keptPartBytes(), wasm.mergeSnapshots);
  const saves = new SaveList(page, wasm.keptPartBytes(), keeper, () => reader);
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
    saves.stopAll();
    keeper.detach();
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
      await keeper.attach(reader);
      // Failing storage must not stop a start. The saves are still there for the next.
      await saves.joinKept().catch(() => {});
      starts++;
      onStart();
      return { bridges: reader.bridges() };
    },
  };

  const own = {
    state: () => ({ ...JSON.parse(reader.state(keeper.status, starts)), saveFolder: "", transfers: saves.views(), areFollowsUnstored: keeper.isBehind }),
    media: (body, cancelled) => reader.media(JSON.stringify(body), cancelled),
    async "open-stream"({ choice, from }, cancelled) {
      const stream = await reader.stream(JSON.stringify(choice), from, cancelled);
      // The page closes each, unless it gave up on this call just as it was answered.
      if (streams.size >= STREAMS_MAX) own["close-stream"]({ stream: streams.keys().next().value });
      streams.set(++lastStream, stream);
      return lastStream;
    },
    "next-bytes"({ stream }, cancelled) {
      if (!streams.has(stream)) throw new Failure("the-fetch-failed-part");
      return streams.get(stream).next(cancelled);
    },
    "close-stream"({ stream }) {
      streams.get(stream)?.free();
      streams.delete(stream);
    },
    "saved-share": async (body, cancelled) => saves.shareOf(JSON.parse(await reader.call("link", JSON.stringify(body), cancelled))),
    save: (body, cancelled) => saves.start(JSON.stringify(body), cancelled),
    steer: (order) => saves.steer(order),
    "resume-held": () => saves.resumeHeld(),
    follow: (body, cancelled) => reader.call("follow", JSON.stringify(body), cancelled).finally(() => keeper.saveFollows()),
    unfollow: (body, cancelled) => reader.call("unfollow", JSON.stringify(body), cancelled).finally(() => keeper.saveFollows()),
    "vault-salt": () => keeper.salt(),
    async unlock({ salt, key, isNew }) {
      await keeper.unlock(salt, key, isNew);
      await saves.joinKept();
    },
    async "forget-kept"() {
      await keeper.forget();
      await saves.dropKept();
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
    const outcome = await answer(id, name, body).catch((error) => ({ failure: noticeOf(error) }));
    page.postMessage({ id, ...outcome }, outcome.reply instanceof Uint8Array ? [outcome.reply.buffer] : []);
  };
}
