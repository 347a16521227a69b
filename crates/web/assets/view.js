// Building blocks of the page. Text only ever becomes text nodes, never markup.

import { Locked } from "./api.js";
import { explain, joined, t } from "./language.js";
import { assign, nodeOf } from "./phrases.js";

const TOAST_MS = 5000;
const VERBS = { video: t("play"), audio: t("play"), image: t("view"), text: t("read"), pdf: t("read"), article: t("read") };

let toastTimer;

/** For the page's own elements, which are there until it is locked. @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** A property or a child may be a phrase. */
export function make(tag, properties = {}, ...children) {
  const element = assign(document.createElement(tag), properties);
  append(element, ...children);
  return element;
}

/** Leaves out the children that are empty or false. */
export const append = (element, ...children) => element.append(...children.filter(Boolean).map(nodeOf));

export function fill(element, ...children) {
  element.replaceChildren();
  append(element, ...children);
}

/** A stranger's text, isolated so that its direction of writing cannot reorder ours. */
export const foreign = (text, className = "") => make("bdi", { className }, text);

export const quiet = (...children) => make("span", { className: "quiet" }, ...children);

/** `text` in parts, with the first `sought` in it marked. */
export function withMark(text, sought) {
  const at = sought ? text.indexOf(sought) : -1;
  return at < 0 ? [text] : [text.slice(0, at), make("mark", {}, sought), text.slice(at + sought.length)];
}

/** What the button that shows a file says. */
export const verbFor = ({ viewer }) => VERBS[viewer] ?? t("open");

/** `about` tells a screen reader which row the button belongs to. */
export function button(label, about, onclick) {
  return relabel(make("button", { onclick }), label, about);
}

export function relabel(element, label, about) {
  setText(element, label);
  return assign(element, { ariaLabel: joined([label, about]) });
}

/** Leaves equal text alone, so that a screen reader does not repeat it and a selection survives. */
export function setText(element, text) {
  if (element.textContent !== String(text)) fill(element, text);
}

/** Shows and speaks a short message, without moving anything on the page. */
export function announce(text) {
  // The page may be locked, and the element gone from it, by the time that it is emptied.
  const toast = byId("toast");
  fill(toast, text);
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => (toast.textContent = ""), TOAST_MS);
}

/** For what a press has just brought, which on a phone may begin below the screen. */
export function bringUp(element) {
  if (element.getBoundingClientRect().top > innerHeight * 0.6) element.scrollIntoView();
}

/** Says whether the browser allowed it. */
export const copyText = async (text) => navigator.clipboard?.writeText(text).then(() => true, () => false);

/** Runs `work`, and shows its failure in the element `errorId`. */
export async function attempt(errorId, work) {
  const line = byId(errorId);
  line.textContent = "";
  try {
    return await work();
  } catch (error) {
    if (error instanceof Locked || error.name === "AbortError") return;
    setText(line, explain(error));
    // On a phone, the button that led to it may be a screen away.
    line.scrollIntoView({ block: "nearest" });
  }
}

/** Returns a function that gives a new signal and aborts the last, so a late reply never wins. */
export function latest() {
  let controller;
  return () => {
    controller?.abort();
    controller = new AbortController();
    return controller.signal;
  };
}

/**
 * Returns a function that makes `list` show some values, each with an `id`. `makeRow` gives an
 * object with an `element` and `show(value)`. Rows are kept between calls, so focus stays on them;
 * when a row goes with the focus in it, that moves to `fallback()`.
 */
export function keyedRows(list, makeRow, fallback) {
  const rows = new Map();
  return (values) => {
    const hadFocus = list.contains(document.activeElement);
    const ids = new Set(values.map(({ id }) => id));
    for (const [id, row] of rows) {
      if (ids.has(id)) continue;
      row.element.remove();
      rows.delete(id);
    }
    values.forEach((value, index) => {
      if (!rows.has(value.id)) rows.set(value.id, makeRow(value));
      const row = rows.get(value.id);
      if (list.children[index] !== row.element) list.insertBefore(row.element, list.children[index] ?? null);
      row.show(value);
    });
    if (hadFocus && !list.contains(document.activeElement)) fallback().focus({ preventScroll: true });
  };
}

/** Returns a function that passes a value to `show`, unless it equals the last one. */
export function onChange(show) {
  let last;
  return (value) => {
    const now = JSON.stringify(value);
    if (now !== last) show(value);
    last = now;
  };
}
