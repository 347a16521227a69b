// Shows a fetched file in the page, in a way that lets it run nothing and contact nobody.

import { call, reasonOf } from "/api.js";
import { Refused, showArticle } from "/article.js";
import { isCutShort } from "/cut-short.js";
import { bytes, sentence } from "/format.js";
import { pdfReader } from "/pdf.js";
import { button, byId, foreign, latest, make, relabel, setText } from "/view.js";
import { onKeys, zoomer } from "/zoom.js";

export const VERBS = { video: "Play", audio: "Play", image: "View", text: "Read", pdf: "Read", article: "Read" };

const PROGRESS_MS = 400;
const TEXT_BYTES_MAX = 250_000;
/** MP4 and QuickTime, Matroska, Ogg, FLAC, WAV and MP3. */
const MEDIA_START = /^(....(ftyp|moov|mdat|wide|free)|\x1aE\xdf\xa3|OggS|fLaC|RIFF|ID3|\xff[\xe0-\xfd])/s;
const BYTE_ORDER_MARKS = { "255,254": "utf-16le", "254,255": "utf-16be" };
const UNKNOWN_ENCODING = "This text's encoding cannot be shown here, so some characters are wrong. Save the file, and open it in an editor.";
const NO_PICTURE = "Only sound is played. If the file has a picture, this browser cannot decode it: save the file, and open it in a player.";
const NO_SOUND = "No sound is played. If the file has any, this browser cannot decode it: save the file, and open it in a player.";
const CUT_PICTURE = "This file does not end as a picture does, so the picture may be cut short.";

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
  // These two show nothing until all of their bytes have come.
  const leave = button(["text", "article"].includes(file.viewer) ? "Cancel" : "Hide", file.name, hide);
  const bar = make("p", { className: "actions" }, foreign(file.name, "name"), leave);
  viewer.append(bar, note);
  viewer.hidden = false;
  viewer.focus();
  try {
    if (file.viewer === "article") await articleReader(file, { note, bar }, actions, signal);
    else note.after(await ({ text: textReader, pdf: pdfReader }[file.viewer] ?? player)(file, note, signal));
    relabel(leave, "Hide", file.name);
  } catch (error) {
    if (!signal.aborted) hide();
    throw error instanceof TypeError ? new Error("the fetch failed part of the way. Try again") : error;
  }
}

/** One that is past a limit is offered as its source, which is shown only in part. */
async function articleReader(file, { note, bar }, actions, signal) {
  const source = button("Show the source", `of ${file.name}`, () => actions.show({ ...file, viewer: "text" }));
  const progress = progressAfter(note, file.size);
  const askProgress = () => call("arrived", { item: file.item }, { signal }).then((count) => (progress.value = count), () => {});
  const timer = setInterval(askProgress, PROGRESS_MS);
  try {
    await showArticle({ item: file.item }, file, note, actions, signal);
    // The article's title comes first.
    viewer.append(bar);
    const { top } = viewer.getBoundingClientRect();
    // Who posted it, and any correction, stay in view above it.
    if (document.activeElement === viewer && (top < 0 || top > innerHeight * 0.6)) byId("item-name").scrollIntoView();
  } catch (error) {
    if (!(error instanceof Refused)) throw error;
    note.className = "notice";
    setText(note, sentence(error.message));
  } finally {
    clearInterval(timer);
    progress.remove();
  }
  bar.lastChild.before(source);
}

function progressAfter(note, size) {
  const progress = make("progress", { max: size, value: 0, ariaLabel: "How much has arrived" });
  setText(note, `Loading ${bytes(size)}…`);
  note.after(progress);
  return progress;
}

async function player(file, note, signal) {
  // A player obeys a playlist whatever its name, and would ask for the addresses in it.
  if (file.viewer !== "image" && !MEDIA_START.test(String.fromCharCode(...(await startOf(file, 8, signal))))) {
    throw new Error("this cannot be shown here: it is not the kind of file that its name says");
  }
  const element = file.viewer === "image" ? make("img", { alt: file.name }) : make(file.viewer, { controls: true, autoplay: true });
  const shown = file.viewer === "image" ? zoomable(element, signal) : element;
  const warn = (text) => {
    note.className = text ? "notice" : "quiet";
    setText(note, text || "");
  };
  element.onload = () => {
    warn("");
    isCutShort(addressOf(file), file.size, signal).then((isCut) => isCut && warn(CUT_PICTURE), () => {});
  };
  element.onloadedmetadata = () => warn(file.viewer === "video" && element.videoWidth === 0 && NO_PICTURE);
  element.ontimeupdate = () => {
    if (file.viewer !== "video" || element.currentTime === 0) return;
    element.ontimeupdate = null;
    if (element.mozHasAudio === false || element.webkitAudioDecodedByteCount === 0) warn(NO_SOUND);
  };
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
  const progress = progressAfter(note, Math.min(file.size, TEXT_BYTES_MAX));
  const content = await startOf(file, TEXT_BYTES_MAX, signal, (count) => (progress.value += count));
  progress.remove();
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
  return make("pre", { tabIndex: 0 }, decode(false).replace(/\r\n?/g, "\n"));
}

async function startOf(file, length, signal, onBytes = () => {}) {
  const response = await fetch(addressOf(file), { headers: { Range: `bytes=0-${length - 1}` }, signal });
  if (!response.ok) throw new Error(await reasonOf(response));
  const [reader, parts] = [response.body.getReader(), []];
  for (let part = await reader.read(); !part.done; part = await reader.read()) {
    parts.push(part.value);
    onBytes(part.value.length);
  }
  const content = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let at = 0;
  for (const part of parts) {
    content.set(part, at);
    at += part.length;
  }
  return content;
}
