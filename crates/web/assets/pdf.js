// A PDF, one page at a time. The client draws each page, so the browser gets only a picture and plain text.

import { Locked, call } from "./api.js";
import { bytes, decoded } from "./format.js";
import { onEnter } from "./input.js";
import { explain, joined, language, t } from "./language.js";
import { finder } from "./pdf-find.js";
import { showText } from "./pdf-text.js";
import { assign } from "./phrases.js";
import { onState } from "./state.js";
import { byId, latest, make, setText } from "./view.js";
import { onKeys, zoomer } from "./zoom.js";

/** Wide enough to stay sharp under a small zoom, and the widest that the client draws. */
const [WIDTH_MIN, WIDTH_MAX] = [1400, 5200];
/** Stands for the number of pages until one has been drawn. */
const PAGES_MAX = 1_000_000;
const KEYS = t("pdf-keys");
const UNCHECKED = t("this-pages-number");

/** Shows how much of the page that is loading has arrived. */
let showProgress = null;

/** Gives the reader at once, and fills it when the first page is drawn. `note` is its status line. */
export function pdfReader(file, note, closed) {
  const canvas = make("canvas", { role: "img" });
  // A screen reader gets the text in one piece, below.
  const layer = make("div", { className: "words", ariaHidden: "true" });
  const sheet = make("div", { className: "sheet" }, canvas, layer);
  const zoom = zoomer(sheet, { label: t("the-page"), fullWidth: () => scanWidth, onZoom: sharpen });
  const search = finder(file, turnTo, closed);
  const reader = layout(zoom, search);
  const part = (name) => reader.querySelector(`.${name}`);
  const nextDrawing = latest();
  /** Unknown until the client has said where the reader left off. */
  let page = null;
  let count = PAGES_MAX;
  let scanWidth = null;
  let askedWidth = 0;
  let thorough = false;

  function say(text, className = "quiet") {
    note.className = className;
    setText(note, text);
  }

  async function turnTo(wanted) {
    if (wanted !== null) page = Math.max(1, Math.min(count, Math.round(wanted) || page || 1));
    const signal = AbortSignal.any([closed, nextDrawing()]);
    part("number").value = page ?? "";
    part("again").hidden = true;
    reader.ariaBusy = "true";
    say(page ? t("fetching-page", { page }) : t("fetching-the-page"));
    const progress = (showProgress = ({ done, total }) => total > 0 && setText(part("progress"), t("so-far", { done: bytes(done), total: bytes(total) })));
    try {
      show(await draw(signal));
    } catch (error) {
      if (signal.aborted || error instanceof Locked) return;
      thorough = false;
      say(explain(error), "error");
      if (part("drawn").contains(document.activeElement)) byId("viewer").focus();
      part("drawn").hidden = true;
      part("tools").hidden = part("again").hidden = false;
    } finally {
      if (showProgress === progress) {
        showProgress = reader.ariaBusy = null;
        setText(part("progress"), "");
      }
    }
    sharpen();
  }

  function neededWidth() {
    const shownWidth = sheet.clientWidth || byId("viewer").clientWidth;
    // More pixels than a scan has would add only time.
    const sharp = Math.min(shownWidth * devicePixelRatio, Math.max(shownWidth, scanWidth ?? Infinity));
    return Math.round(Math.min(WIDTH_MAX, Math.max(WIDTH_MIN, sharp)));
  }

  /** Puts the picture on the canvas, and gives the rest of the client's reply. */
  async function draw(signal) {
    askedWidth = neededWidth();
    const drawn = await call("pdf", { item: file.item, entry: file.entry, page: page && page - 1, width: askedWidth, thorough }, { signal });
    const picture = await createImageBitmap(new Blob([decoded(drawn.png)]));
    signal.throwIfAborted();
    Object.assign(canvas, { width: picture.width, height: picture.height });
    canvas.getContext("bitmaprenderer").transferFromImageBitmap(picture);
    return drawn;
  }

  /** Draws the page again for a closer look. If that fails, the coarser picture stays. */
  function sharpen() {
    if (reader.ariaBusy || part("drawn").hidden || neededWidth() <= askedWidth) return;
    draw(AbortSignal.any([closed, nextDrawing()])).catch(() => {});
  }

  function show(drawn) {
    ({ count, scanWidth } = drawn);
    page = drawn.page + 1;
    Object.assign(part("number"), { value: page, max: count });
    assign(canvas, { ariaLabel: t("page-its-text-follows", { page }) });
    setText(part("count"), t("of-pages", { count }));
    setText(part("place"), t("page-of", { page, count }));
    setText(part("text"), drawn.text || t("this-page-has-no-text"));
    for (const button of reader.querySelectorAll(".previous")) button.ariaDisabled = String(page === 1);
    for (const button of reader.querySelectorAll(".next")) button.ariaDisabled = String(page === count);
    part("tools").hidden = part("drawn").hidden = part("find").hidden = false;
    if (drawn.incomplete) say(joined([t("page-incomplete", { page }), drawn.notes.length > 0 && t("its-comments-and-form-entries")]), "notice");
    else say(t("page-number-of", { page, count }));
    part("unchecked").hidden = drawn.isNumberChecked;
    zoom.show();
    zoom.frame.scrollTop = 0;
    const pieces = showText(drawn, canvas.height / canvas.width, layer, part("notes"));
    if (!search.drawn(page, count, pieces)) showTop();
  }

  /** The status line comes into view too, since it may say that something is missing. */
  function showTop() {
    if (zoom.frame.getBoundingClientRect().top >= 0) return;
    note.scrollIntoView();
    if (part("foot").contains(document.activeElement)) zoom.frame.focus({ preventScroll: true });
  }

  const previous = () => void (page > 1 && turnTo(page - 1));
  const next = () => void (page < count && turnTo((page ?? 1) + 1));
  // While the page is wider than its frame, the arrows pan.
  const unlessPanning = (turn) => (event) => !event.shiftKey && zoom.frame.scrollWidth <= zoom.frame.clientWidth && turn();
  for (const button of reader.querySelectorAll(".previous")) button.onclick = previous;
  for (const button of reader.querySelectorAll(".next")) button.onclick = next;
  part("again").onclick = () => {
    byId("viewer").focus();
    turnTo(page);
  };
  part("check").onclick = () => {
    thorough = true;
    part("again").onclick();
  };
  part("go").onclick = () => turnTo(part("number").valueAsNumber);
  onEnter(part("number"), part("go").onclick);
  const towards = (direction) => unlessPanning(() => (language.direction === direction ? next() : previous()));
  const turns = { p: previous, P: previous, n: next, N: next, ArrowLeft: towards("rtl"), ArrowRight: towards("ltr") };
  const jumps = { Home: () => turnTo(1), End: () => count < PAGES_MAX && turnTo(count), "/": () => search.field.focus() };
  onKeys(byId("viewer"), { ...zoom.keys, ...turns, ...jumps }, closed);
  turnTo(null);
  return reader;
}

function layout(zoom, search) {
  const control = (className, text, hidden = false) => make("button", { className, hidden }, text);
  const turner = (className, arrow) => {
    const [label, ariaLabel] = className === "next" ? [t("next"), t("next-page")] : [t("previous"), t("previous-page")];
    const button = make("button", { className, ariaLabel }, arrow ? make("span", { className: "arrow" }, arrow) : label);
    button.dataset.repeats = "";
    return button;
  };
  const field = make("input", { className: "number", type: "number", ariaLabel: t("page"), min: 1, autocomplete: "off" });
  const pager = make("p", { className: "pager actions" }, turner("previous", "←"), turner("next", "→"), make("label", {}, make("span", { className: "wide" }, t("page"), " "), field, " ", make("span", { className: "count" })), control("go", t("go")));
  search.controls.hidden = true;
  return make(
    "div",
    { className: "pdf" },
    make("div", { className: "tools", hidden: true }, pager, zoom.controls),
    search.controls,
    make("div", { className: "state" }, search.status, make("p", { className: "progress quiet" })),
    search.rest,
    control("again", t("try-again"), true),
    make(
      "div",
      { className: "drawn", hidden: true },
      make("p", { className: "unchecked quiet" }, UNCHECKED, " ", control("check", t("check-by-fetching-more"))),
      zoom.frame,
      make("div", { className: "notes" }),
      make("p", { className: "foot pager actions" }, turner("previous"), make("span", { className: "place quiet" }), turner("next")),
      make("details", {}, make("summary", {}, t("the-text-of-this-page")), make("pre", { className: "text", tabIndex: 0 })),
      make("p", { className: "keys quiet" }, KEYS),
    ),
  );
}

onState(({ drawing }) => showProgress?.(drawing));
