// A PDF, one page at a time. The client draws each page, so the browser gets only a picture and plain text.

import { Locked, call } from "/api.js";
import { bytes, number, sentence } from "/format.js";
import { onEnter } from "/input.js";
import { onState } from "/state.js";
import { byId, latest, setText } from "/view.js";

/** Wide enough to stay sharp when the reader zooms in. */
const WIDTH_MIN = 1400;
/** Stands for the number of pages until one has been drawn. */
const PAGES_MAX = 1_000_000;

/** Shows how much of the page that is loading has arrived. */
let showProgress = null;

/** Gives the reader at once, and fills it when the first page is drawn. `note` is its status line. */
export function pdfReader({ item, entry }, note, closed) {
  const reader = byId("pdf").content.firstElementChild.cloneNode(true);
  const part = (name) => reader.querySelector(`.${name}`);
  const nextDrawing = latest();
  let page = 1;
  let count = PAGES_MAX;

  function say(text, className = "quiet") {
    note.className = className;
    setText(note, text);
  }

  async function turnTo(wanted) {
    page = Math.max(1, Math.min(count, Math.round(wanted) || page));
    const signal = AbortSignal.any([closed, nextDrawing()]);
    const loading = `Fetching page ${number(page)}…`;
    part("number").value = page;
    part("again").hidden = true;
    reader.ariaBusy = "true";
    say(loading);
    const progress = (showProgress = ({ done, total }) => total > 0 && setText(part("progress"), `${bytes(done)} of ${bytes(total)} so far`));
    try {
      await draw(signal);
    } catch (error) {
      if (signal.aborted || error instanceof Locked) return;
      say(sentence(error.message), "error");
      part("sheet").hidden = true;
      part("pager").hidden = part("again").hidden = false;
    } finally {
      if (showProgress === progress) {
        showProgress = reader.ariaBusy = null;
        setText(part("progress"), "");
      }
    }
  }

  async function draw(signal) {
    const width = Math.max(WIDTH_MIN, Math.round(byId("viewer").clientWidth * devicePixelRatio));
    const drawn = await call("pdf", { item, entry, page: page - 1, width }, { signal });
    const picture = await createImageBitmap(new Blob([Uint8Array.from(atob(drawn.png), (it) => it.charCodeAt(0))]));
    signal.throwIfAborted();
    const canvas = Object.assign(reader.querySelector("canvas"), { width: picture.width, height: picture.height });
    canvas.getContext("bitmaprenderer").transferFromImageBitmap(picture);
    canvas.ariaLabel = `Page ${page}. Its text follows.`;
    count = part("number").max = drawn.count;
    setText(part("count"), `of ${number(count)}`);
    setText(part("text"), drawn.text || "This page has no text that can be read out.");
    part("previous").ariaDisabled = String(page === 1);
    part("next").ariaDisabled = String(page === count);
    part("pager").hidden = part("sheet").hidden = false;
    if (drawn.incomplete) say("A part of this page could not be drawn, so something may be missing.", "notice");
    else say(`Page ${number(page)} of ${number(count)}`);
  }

  part("previous").onclick = () => page > 1 && turnTo(page - 1);
  part("next").onclick = () => page < count && turnTo(page + 1);
  part("again").onclick = () => {
    byId("viewer").focus();
    turnTo(page);
  };
  part("go").onclick = () => turnTo(part("number").valueAsNumber);
  onEnter(part("number"), part("go").onclick);
  turnTo(1);
  return reader;
}

onState(({ drawing }) => showProgress?.(drawing));
