// Shows a fetched file in the page, in a way that lets it run nothing and contact nobody.

import { reasonOf } from "/api.js";
import { Refused, showArticle } from "/article.js";
import { bytes, sentence } from "/format.js";
import { pdfReader } from "/pdf.js";
import { button, byId, foreign, latest, make, setText } from "/view.js";
import { onKeys, zoomer } from "/zoom.js";

export const VERBS = { video: "Play", audio: "Play", image: "View", text: "Read", pdf: "Read", article: "Read" };

const TEXT_BYTES_MAX = 250_000;
/** MP4 and QuickTime, Matroska, Ogg, FLAC, WAV and MP3. */
const MEDIA_START = /^(....(ftyp|moov|mdat|wide|free)|\x1aE\xdf\xa3|OggS|fLaC|RIFF|ID3|\xff[\xe0-\xfd])/s;
const BYTE_ORDER_MARKS = { "255,254": "utf-16le", "254,255": "utf-16be" };
const UNKNOWN_ENCODING = "This text's encoding cannot be shown here, so some characters are wrong. Save the file, and open it in an editor.";

const viewer = byId("viewer");
const nextViewing = latest();

const addressOf = ({ item, entry }) => `/file/${item}${entry === undefined ? "" : `?entry=${entry}`}`;

/** Returns the signal for whatever is shown next. */
export function closeViewer() {
  // Without this a removed player goes on loading, and keeps the lane busy.
  for (const media of viewer.querySelectorAll("video, audio, img")) {
    media.onerror = null;
    media.removeAttribute("src");
    media.load?.();
  }
  viewer.replaceChildren();
  viewer.hidden = true;
  return nextViewing();
}

/** `actions` are what the links in an article can do. */
export async function view(file, actions) {
  const opener = viewer.contains(document.activeElement) ? byId("item-name") : document.activeElement;
  const signal = closeViewer();
  const hide = () => {
    closeViewer();
    (opener.isConnected ? opener : byId("item-name")).focus();
  };
  const note = make("p", { className: "quiet", role: "status" }, "Loading…");
  const bar = make("p", { className: "actions" }, foreign(file.name, "name"), button("Hide", file.name, hide));
  viewer.append(bar, note);
  viewer.hidden = false;
  viewer.focus();
  try {
    if (file.viewer === "article") await articleReader(file, { note, bar }, actions, signal);
    else note.after(await ({ text: textReader, pdf: pdfReader }[file.viewer] ?? player)(file, note, signal));
  } catch (error) {
    if (!signal.aborted) hide();
    throw error instanceof TypeError ? new Error("the fetch failed part of the way. Try again") : error;
  }
}

/** One that is past a limit is offered as its source, which is shown only in part. */
async function articleReader(file, { note, bar }, actions, signal) {
  const source = button("Show the source", `of ${file.name}`, () => actions.show({ ...file, viewer: "text" }));
  setText(note, `Loading ${bytes(file.size)}…`);
  try {
    await showArticle({ item: file.item }, file, note, actions, signal);
    // The article's title comes first.
    viewer.append(bar);
    if (viewer.getBoundingClientRect().top < 0) viewer.scrollIntoView();
  } catch (error) {
    if (!(error instanceof Refused)) throw error;
    note.className = "notice";
    setText(note, sentence(error.message));
  }
  bar.lastChild.before(source);
}

async function player(file, note, signal) {
  // A player obeys a playlist whatever its name, and would ask for the addresses in it.
  if (file.viewer !== "image" && !MEDIA_START.test(String.fromCharCode(...(await startOf(file, 8, signal))))) {
    throw new Error("this cannot be shown here: it is not the kind of file that its name says");
  }
  const element = file.viewer === "image" ? make("img", { alt: file.name }) : make(file.viewer, { controls: true, autoplay: true });
  const shown = file.viewer === "image" ? zoomable(element, signal) : element;
  element.onload = element.onloadedmetadata = () => setText(note, "");
  element.onerror = () => {
    shown.remove();
    note.className = "error";
    setText(note, "This cannot be shown here: the fetch failed, or the browser does not know the format. Try Save.");
  };
  element.src = addressOf(file);
  return shown;
}

function zoomable(photo, closed) {
  const zoom = zoomer(photo, { label: "The picture", fullWidth: () => photo.naturalWidth });
  photo.addEventListener("load", zoom.show);
  photo.onclick = zoom.toggle;
  onKeys(viewer, zoom.keys, closed);
  return make("div", {}, make("div", { className: "tools" }, zoom.controls), zoom.frame);
}

async function textReader(file, note, signal) {
  const content = await startOf(file, TEXT_BYTES_MAX, signal);
  const encoding = BYTE_ORDER_MARKS[content.subarray(0, 2).join()] ?? "utf-8";
  // As a stream, a character that the cut has split is left out, and is no error.
  const stream = file.size > TEXT_BYTES_MAX;
  const decode = (fatal) => new TextDecoder(encoding, { fatal }).decode(content, { stream });
  let isShown;
  try {
    // UTF-16 with no mark passes for UTF-8, but is full of zeros.
    isShown = !decode(true).includes("\0");
  } catch {
    isShown = false;
  }
  setText(note, [!isShown && UNKNOWN_ENCODING, stream && "This is only the start. Save the file to read it all."].filter(Boolean).join(" "));
  if (!isShown) note.className = "notice";
  return make("pre", { tabIndex: 0 }, decode(false));
}

async function startOf(file, length, signal) {
  const response = await fetch(addressOf(file), { headers: { Range: `bytes=0-${length - 1}` }, signal });
  if (!response.ok) throw new Error(await reasonOf(response));
  return new Uint8Array(await response.arrayBuffer());
}
