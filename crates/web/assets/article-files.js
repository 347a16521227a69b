// An article's pictures and style sheets, which come only from its own publication.
//
// What is fetched unasked depends only on the folder's list: not on what the article names, and not
// on how far the reader has scrolled.

import { Locked, call } from "./api.js";
import { runsListeners } from "./article-presses.js";
import { aside, marked } from "./article-links.js";
import { Failure } from "./failure.js";
import { bytes, decoded } from "./format.js";
import { explain, joined, t } from "./language.js";
import { make, setText } from "./view.js";

/** Where no event says that a picture has loaded. */
const LOAD_POLL_MS = 20;
const FILES_MAX = 200;
const IMPORTS_MAX = 20;
const BYTES_MAX = 200_000_000;
/** A small file can unpack to gigabytes. */
const PIXELS_MAX = 50_000_000;
const ALL_PIXELS_MAX = 500_000_000;
const PAST_LIMIT = t("picture-past-limit");

/** `picture` gives the stand-in for an `img`, `sheet` asks for a sheet's text, `start` loads them all, and `imported` asks for a sheet after that. `offer` goes on the page. */
export function supplier(place, entry, { isHere, fewFiles, isStyled }, signal) {
  /** By entry, or by content. Each has the spots where it is shown, or what takes its text. */
  const used = new Map();
  const offer = make("p", { hidden: true });
  let [count, size, pixels, imports, offered] = [0, 0, 0, 0, []];
  /** The content of each file that is fetched unasked, since a sheet may turn out to import it. */
  const arrivals = new Map(fewFiles?.map((entry) => [entry, Promise.withResolvers()]));

  /** Null if it is past the limits. */
  function use({ file, data }) {
    const id = file?.entry ?? data;
    const added = used.has(id) ? 0 : (file?.size ?? 0);
    if (++count > FILES_MAX || size + added > BYTES_MAX) return null;
    size += added;
    if (!used.has(id)) used.set(id, { file, data, spots: [], readers: [] });
    return used.get(id);
  }

  function picture(target, image) {
    const status = aside();
    const element = marked(make("span", {}, image.alt, status), "absent");
    const obstacle = obstacleTo(target);
    const isTaken = !obstacle && use(target)?.spots.push({ element, status, image });
    setText(status, isTaken ? t("the-picture-is-not-here") : (obstacle ?? PAST_LIMIT));
    return element;
  }

  function sheet(target, reader) {
    if (target.isSheet) use(target)?.readers.push(reader);
  }

  /** `from` is the sheet that names it, unless the article does. */
  async function imported(from, address, reader) {
    if (++imports > IMPORTS_MAX) return;
    const [target] = await call("article-imports", { ...place, entry, sheet: from?.entry, addresses: [address] }, { signal }).catch(() => []);
    if (!target?.isSheet) return;
    const wanted = { file: target.file, spots: [], readers: [(text) => reader(text, target.file)] };
    if (isHere) load([wanted]);
    else if (arrivals.has(target.file.entry)) show({ ...wanted, data: await arrivals.get(target.file.entry).promise });
    else propose([wanted]);
  }

  async function show({ file, data, spots = [], readers = [] }) {
    const fail = (text) => spots.forEach(({ status }) => setText(status, text));
    try {
      if (size > BYTES_MAX) throw new Failure("the-article-has-too-many");
      data ??= await call("article-file", { ...place, entry: file.entry }, { signal });
    } catch (error) {
      if (!signal.aborted && !(error instanceof Locked)) fail(t("picture-failed", { reason: explain(error) }));
      return false;
    }
    arrivals.get(file?.entry)?.resolve(data);
    if (file?.size === null) size += data.length;
    for (const reader of readers) reader(new TextDecoder().decode(decoded(data)));
    if (spots.length === 0) return true;
    const loaded = await imageOf(data, spots[0].element.ownerDocument, signal);
    const area = loaded && loaded.naturalWidth * loaded.naturalHeight;
    if (!loaded) fail(t("picture-damaged"));
    else if (area > PIXELS_MAX || (pixels += area) > ALL_PIXELS_MAX) fail(PAST_LIMIT);
    else for (const spot of spots) (isStyled ? put : putInFitted)(loaded, spot);
    return true;
  }

  async function load(wanted) {
    for (const [index, file] of wanted.entries()) {
      if (!(await show(file))) return propose(wanted.slice(index + 1).concat(file));
    }
  }

  function propose(pending) {
    const wanted = (offered = offered.concat(pending.filter(({ spots }) => spots)));
    if (wanted.length === 0) return;
    const total = wanted.reduce((sum, { file }) => sum + file.size, 0);
    // The files of a large folder are not looked up before the reader asks.
    const isSized = wanted.every(({ file }) => file.size !== null);
    const accept = () => {
      offer.nextElementSibling.focus({ preventScroll: true });
      [offer.hidden, offered] = [true, []];
      load(wanted);
    };
    const sheets = wanted.filter(({ readers }) => readers.length > 0).length;
    const kinds = [sheets > 0 && t("style-sheets", { count: sheets }), wanted.length > sheets && t("pictures", { count: wanted.length - sheets })].filter(Boolean);
    const label = kinds.length > 1 ? t("fetch-both", { sheets: kinds[0], pictures: kinds[1] }) : t("fetch-files", { files: kinds[0] });
    offer.replaceChildren(make("button", { onclick: accept }, joined([label, isSized && t("in-brackets", { text: bytes(total) })])));
    offer.hidden = false;
  }

  function start() {
    const { embedded = [], files = [] } = Object.groupBy(used.values(), ({ file }) => (file ? "files" : "embedded"));
    load(embedded);
    if (isHere) load(files);
    else if (fewFiles) load(fewFiles.map((entry) => used.get(entry) ?? { file: { entry } }));
    else propose(files);
  }

  return { picture, sheet, imported, start, offer };
}

function put({ src }, { element, image }) {
  element.replaceWith(Object.assign(image, { src }));
}

/** A picture that comes in above the screen does not push away the line that is being read. */
function putInFitted(loaded, { element, image }) {
  const { body, defaultView } = element.ownerDocument;
  const frame = defaultView?.frameElement;
  if (!frame) return;
  const isAbove = frame.getBoundingClientRect().top + element.getBoundingClientRect().bottom < 0;
  const [height, scrolled] = [body.offsetHeight, scrollY];
  put(loaded, { element, image: Object.assign(image, { width: loaded.naturalWidth, height: loaded.naturalHeight }) });
  frame.style.height = `${body.offsetHeight}px`;
  if (isAbove) scrollTo(scrollX, scrolled + body.offsetHeight - height);
}

function obstacleTo({ kind, address, name, file, isPicture }) {
  if (kind === "embedded" || isPicture) return null;
  if (kind === "outside" && !/^data:/i.test(address)) return t("outside-picture-not-fetched", { address: address.slice(0, 200) });
  if (kind === "missing") return t("picture-not-included", { name });
  return file?.name ? t("picture-of-other-kind", { name: file.name }) : t("unnamed-picture-of-other-kind");
}

/** Loading reads only the picture's size. Null if it is no picture. */
async function imageOf(base64, owner, signal) {
  let content;
  try {
    content = decoded(base64);
  } catch {
    return null;
  }
  // Browsers tell the kinds of pixel pictures apart by their bytes, and under this type never take one for SVG.
  const src = URL.createObjectURL(new Blob([content], { type: "image/png" }));
  signal.addEventListener("abort", () => URL.revokeObjectURL(src));
  const image = owner.createElement("img");
  if (runsListeners(owner)) return new Promise((resolve) => Object.assign(image, { onload: () => resolve(image), onerror: () => resolve(null), src }));
  image.src = src;
  while (!image.complete && !signal.aborted) await new Promise((resolve) => setTimeout(resolve, LOAD_POLL_MS));
  return image.naturalWidth > 0 ? image : null;
}
