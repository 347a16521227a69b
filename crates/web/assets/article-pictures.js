// An article's pictures, which come only from its own publication.
//
// What is fetched unasked depends only on the folder's list: not on what the article names, and not
// on how far the reader has scrolled.

import { Locked, call } from "/api.js";
import { bytes, counted } from "/format.js";
import { make, setText } from "/view.js";

const PICTURES_MAX = 200;
const BYTES_MAX = 200_000_000;
/** A small file can unpack to gigabytes. */
const PIXELS_MAX = 50_000_000;
const ALL_PIXELS_MAX = 500_000_000;
const PAST_LIMIT = "Picture not shown: the article has too many, or too large";

/** `add` gives the element for a picture, and `start` loads them all. `offer` goes on the page. */
export function gallery(place, { isHere, fewPictures }, signal) {
  /** By entry, or by content. Each has the spots where it is shown. */
  const pictures = new Map();
  const offer = make("p", { hidden: true });
  let [count, size, pixels] = [0, 0, 0];

  function add(target, description) {
    const status = make("bdi", { className: "aside", dir: "ltr", lang: "en" });
    const element = make("span", { className: "absent" }, description, status);
    const { file, data } = target;
    const id = file?.entry ?? data;
    const added = pictures.has(id) ? 0 : (file?.size ?? 0);
    const obstacle = obstacleTo(target) ?? ((++count > PICTURES_MAX || size + added > BYTES_MAX) && PAST_LIMIT);
    setText(status, obstacle || "The picture is not here yet");
    if (obstacle) return element;
    if (!pictures.has(id)) pictures.set(id, { file, data, spots: [] });
    pictures.get(id).spots.push({ element, status, description });
    size += added;
    return element;
  }

  async function show({ file, data, spots }) {
    const fail = (text) => spots.forEach(({ status }) => setText(status, text));
    try {
      data ??= await call("article-picture", { ...place, entry: file.entry }, { signal });
    } catch (error) {
      if (!signal.aborted && !(error instanceof Locked)) fail(`Picture not shown: ${error.message}`);
      return false;
    }
    if (spots.length === 0) return true;
    const image = await imageOf(data, spots[0].element.ownerDocument, signal);
    const area = image && image.naturalWidth * image.naturalHeight;
    if (!image) fail("Picture not shown: it is damaged");
    else if (area > PIXELS_MAX || (pixels += area) > ALL_PIXELS_MAX) fail(PAST_LIMIT);
    else spots.forEach((spot) => put(image, spot));
    return true;
  }

  async function load(wanted) {
    for (const [index, picture] of wanted.entries()) {
      if (!(await show(picture))) return propose(wanted.slice(index + 1).concat(picture));
    }
  }

  function propose(pending) {
    const wanted = pending.filter(({ spots }) => spots.length > 0);
    if (wanted.length === 0) return;
    const total = wanted.reduce((sum, { file }) => sum + file.size, 0);
    const accept = () => {
      offer.nextElementSibling.focus({ preventScroll: true });
      offer.hidden = true;
      load(wanted);
    };
    offer.replaceChildren(make("button", { onclick: accept }, `Fetch ${counted(wanted.length, "picture")} (${bytes(total)})`));
    offer.hidden = false;
  }

  function start() {
    const { embedded = [], files = [] } = Object.groupBy(pictures.values(), ({ file }) => (file ? "files" : "embedded"));
    load(embedded);
    if (isHere) load(files);
    else if (fewPictures) load(fewPictures.map((entry) => pictures.get(entry) ?? { file: { entry }, spots: [] }));
    else propose(files);
  }

  return { add, start, offer };
}

/** A picture that comes in above the screen does not push away the line that is being read. */
function put(image, { element, description }) {
  const { body, defaultView } = element.ownerDocument;
  const frame = defaultView?.frameElement;
  if (!frame) return;
  const isAbove = frame.getBoundingClientRect().top + element.getBoundingClientRect().bottom < 0;
  const [height, scrolled] = [body.offsetHeight, scrollY];
  element.className = "";
  element.replaceChildren(Object.assign(image.cloneNode(), { alt: description, width: image.naturalWidth, height: image.naturalHeight }));
  frame.style.height = `${body.offsetHeight}px`;
  if (isAbove) scrollTo(scrollX, scrolled + body.offsetHeight - height);
}

function obstacleTo({ kind, address, name, file, isPicture }) {
  if (kind === "embedded" || isPicture) return null;
  if (kind === "outside" && !/^data:/i.test(address)) return `Outside picture, not fetched: ${address.slice(0, 200)}`;
  if (kind === "missing") return `Picture not included: ${name}`;
  return `Picture not shown: ${file?.name ?? "it"} is no PNG, JPEG, GIF or WebP of up to 20 MB`;
}

/** Loading reads only the picture's size. Null if it is no picture. */
async function imageOf(base64, owner, signal) {
  let text;
  try {
    text = atob(base64);
  } catch {
    return null;
  }
  const content = new Uint8Array(text.length);
  for (let index = 0; index < text.length; index++) content[index] = text.charCodeAt(index);
  // Browsers tell the kinds of pixel pictures apart by their bytes, and under this type never take one for SVG.
  const src = URL.createObjectURL(new Blob([content], { type: "image/png" }));
  signal.addEventListener("abort", () => URL.revokeObjectURL(src));
  const image = owner.createElement("img");
  return new Promise((resolve) => Object.assign(image, { onload: () => resolve(image), onerror: () => resolve(null), src }));
}
