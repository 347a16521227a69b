// The way to the client in this tab's worker. calls.js is its other end.

import { lock } from "../../web/assets/api.js";
import articleStyles from "../../web/assets/article.css" with { type: "text" };
import { whileArriving } from "../../web/assets/arriving.js";
import { Failure } from "../../web/assets/failure.js";
import { t } from "../../web/assets/language.js";
import { make } from "../../web/assets/view.js";
import { launch, unpackModule } from "../js/launch.js";
import { resource } from "../js/resources.js";
import { addressOf, startHelper, supplyParserCode } from "./helpers.js";
import { isFromDisk } from "./parts.js";

/** The frame has the page's policy too. This one also keeps it from the site and the guards. */
const ARTICLE_POLICY = "default-src 'none'; img-src blob:; base-uri 'none'; form-action 'none'";
const RETRY_MS = 10_000;
/** As crates/browse has it. */
const WHOLE_BYTES_MAX = 128 << 20;

const waiting = new Map();
const answeredHere = new Map();
let port;
let lastId = 0;

/** `onNews` hears when another tab has withdrawn this one's leave to connect (js/way.js). */
export async function connect(onNews) {
  port = await launch((error) => lock(new Failure("tab-crashed", { place: error.message })));
  port.onmessage = ({ data, ports }) => {
    if (data.helper) startHelper(data, ports);
    else if (data.news) onNews(data.news);
    else waiting.get(data.id)?.(data);
  };
}

/** For a call that concerns the page's own settings. */
export function answerHere(name, answer) {
  answeredHere.set(name, answer);
}

export async function call(name, body = {}, { signal } = {}) {
  if (answeredHere.has(name)) return answeredHere.get(name)(body);
  signal?.throwIfAborted();
  const id = ++lastId;
  let cancel;
  try {
    return await new Promise((resolve, reject) => {
      waiting.set(id, ({ reply, failure, isAborted }) => (isAborted ? reject(new DOMException("", "AbortError")) : failure ? reject(new Failure(failure)) : resolve(reply)));
      cancel = () => {
        port.postMessage({ id });
        reject(signal.reason);
      };
      signal?.addEventListener("abort", cancel);
      port.postMessage({ id, name, body });
    }).then((reply) => (typeof reply === "string" ? JSON.parse(reply) : reply));
  } finally {
    waiting.delete(id);
    signal?.removeEventListener("abort", cancel);
  }
}

/** A blob has the site's origin. Its type is always one of pixels or sound, which no browser takes for a page. */
export async function openFile(file, note, signal) {
  if (!canOpenFile(file)) throw new Failure("too-large-to-play");
  const [type, content] = await whileArriving(file, note, call("media", { item: file.item, entry: file.entry }, { signal }));
  const address = URL.createObjectURL(new Blob([content], { type }));
  signal.addEventListener("abort", () => URL.revokeObjectURL(address));
  return { address, read: async (from, to) => content.slice(from, to) };
}

export const canOpenFile = ({ viewer, size }) => viewer === "image" || size <= WHOLE_BYTES_MAX;

export async function* streamFile({ item, entry }, from, signal) {
  const stream = await call("open-stream", { choice: { item, entry }, from }, { signal });
  const close = () => call("close-stream", { stream }).catch(() => {});
  signal.addEventListener("abort", close);
  try {
    for (let bytes; (bytes = await call("next-bytes", { stream }, { signal })); ) yield bytes;
  } finally {
    signal.removeEventListener("abort", close);
    close();
  }
}

/** From the disk, Chromium starts no module from a blob. */
export const FILM_WORKER_TYPE = "classic";
const filmWorker = Promise.withResolvers();
export const filmWorkerAddress = () => filmWorker.promise;

export const siteAddress = () => (isFromDisk ? undefined : location.origin + location.pathname);

/** Neither kind of empty frame asks the site for anything. One with no source has quirks. */
export async function loadFrame(frame, hasQuirks, attach) {
  if (!hasQuirks) frame.srcdoc = globalThis.trustedTypes?.emptyHTML ?? "";
  await new Promise((resolve) => {
    frame.onload = resolve;
    attach();
  });
  const { documentElement, head } = frame.contentDocument;
  Object.assign(documentElement, { translate: false, spellcheck: false });
  head.append(make("title", {}, t("article")), make("style", {}, articleStyles));
  head.append(make("meta", { httpEquiv: "Content-Security-Policy", content: ARTICLE_POLICY }));
}

/** Everyone fetches them, right after the start. On demand, that would show what was opened and when. */
export function supplyParsers() {
  const supply = (load, take) => load().then(take, () => setTimeout(supply, RETRY_MS, load, take));
  const text = async (name) => (await resource(name)).text();
  supply(() => text("film.js"), (source) => filmWorker.resolve(addressOf(source)));
  supply(async () => Promise.all([text("parser.js"), unpackModule(await (await resource("shelf_parsers.lzma")).arrayBuffer())]), supplyParserCode);
}
