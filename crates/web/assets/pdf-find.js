// Searches the pages of a PDF that have arrived. It fetches the rest only if the reader asks.

import { Locked, call } from "./api.js";
import { whileArriving } from "./arriving.js";
import { bytes } from "./format.js";
import { explain, joined, t } from "./language.js";
import { latest, make, setText } from "./view.js";

/** The most text of one document that is kept, in characters. */
const KEPT_MAX = 30_000_000;
/** Stands in a passage for the footer and header that it passes over. */
const MARGINS = "\n…\n";
/** Starts a passage whose lines may or may not follow each other. */
const GUESSED = "\u{e01ea}";
/** Letters that Unicode does not take apart, or that people type otherwise. */
const PLAIN = { ł: "l", ø: "o", đ: "d", ı: "i", ß: "ss", ς: "σ", ی: "ي", ک: "ك", "’": "'", "‘": "'", "“": '"', "”": '"' };

/** Drops case, accents, hyphens, and line ends inside words. Folding word by word gives the same as all at once. */
const fold = (text) =>
  text
    .replace(/([-\u00ad\u2010]|[\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}])\n/gu, "$1")
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[\p{M}\p{Cf}\u0640\u2010-]/gu, "")
    .replace(/./gu, (letter) => PLAIN[letter] ?? letter)
    .replace(/\s+/g, " ");

function offsetsIn(text, words) {
  const offsets = [];
  for (let at = text.indexOf(words); words && at >= 0; at = text.indexOf(words, at + words.length)) offsets.push(at);
  return offsets;
}

/** Gives the search's controls. `turnTo(page)` must call `drawn` once that page is shown. */
export function finder(file, turnTo, closed) {
  const { item, entry } = file;
  const field = make("input", { type: "search", className: "grows", autocomplete: "off", placeholder: t("find-in-this-pdf"), ariaLabel: t("find-in-this-pdf") });
  const status = make("p", { className: "found quiet", role: "status" });
  const control = (className, text, ariaLabel, step) => make("button", { className, ariaLabel, onclick: () => find(step) }, text);
  const buttons = [control("find-next", t("find"), t("find-the-next-match"), 1), control("find-previous", "↑", t("find-the-match-before"), -1)];
  for (const button of buttons) button.dataset.repeats = "";
  const rest = make("button", { className: "find-all", hidden: true, onclick: findInAll }, t("fetch-all-and-search-every", { size: bytes(file.size) }));
  const nextSearch = latest();
  /** Folded, by page. */
  const texts = new Map();
  /** By page, what the folder's search knows too: other `readings`, passages `carried` over from earlier pages, and `isWhole`. Each passage has whether it is sure. */
  const extras = new Map();
  let keptLength = 0;
  /** Whether more of the file may have arrived since the client was asked. */
  let isStale = true;
  /** Whether all of the file has been fetched for the search. */
  let isWhole = false;
  let shown = null;
  let words = "";
  /** The page of the chosen match, and its number there. */
  let chosen = null;

  function keep(page, text) {
    if (texts.has(page) || keptLength > KEPT_MAX) return;
    texts.set(page, fold(text));
    keptLength += text.length;
  }

  function keepExtras(page, { readings, carried, isWhole }) {
    if (keptLength > KEPT_MAX) return;
    const known = extras.get(page) ?? { readings: new Map(), carried: new Map() };
    for (const [kept, passages] of [[known.readings, readings], [known.carried, carried]]) {
      for (const text of passages) {
        const passage = fold(text.replace(MARGINS, "\n"));
        if (texts.get(page).startsWith(passage)) continue;
        if (!kept.has(passage)) keptLength += passage.length;
        kept.set(passage, kept.get(passage) || !text.includes(GUESSED));
      }
    }
    extras.set(page, { ...known, isWhole });
  }

  const hits = (page, kind) => [...(extras.get(page)?.[kind] ?? [])].filter(([passage]) => passage.includes(words));

  /** Other readings repeat the text, so they give a page one match, and only if it has no other. */
  function matchesOn(page) {
    const plain = offsetsIn(texts.get(page), words).map((_, nth) => ({ page, nth }));
    if (plain.length > 0) return plain;
    const isOnPageBefore = texts.get(page - 1)?.includes(words) || hits(page - 1, "readings").length > 0;
    const others = [...hits(page, "readings"), ...(isOnPageBefore ? [] : hits(page, "carried"))];
    return others.length > 0 ? [{ page, nth: 0, isGuess: !others.some(([, isSure]) => isSure) }] : [];
  }

  async function readArrived(whole, signal) {
    for (let from = 0; isStale && from !== null && keptLength <= KEPT_MAX; ) {
      setText(status, t("searching-from-page", { page: from + 1 }));
      const answer = call("pdf-texts", { item, entry, from, whole }, { signal });
      const { pages, next } = await (whole && from === 0 ? whileArriving(file, status, answer) : answer);
      for (const [index, text, more] of pages) {
        keep(index + 1, text);
        keepExtras(index + 1, more);
      }
      from = next;
    }
    isStale = false;
    isWhole ||= whole;
  }

  function findInAll() {
    buttons[0].focus();
    [isStale, chosen, rest.hidden] = [true, null, true];
    find(1, true);
  }

  async function find(step, whole = false) {
    const signal = AbortSignal.any([closed, nextSearch()]);
    words = fold(field.value).trim();
    if (!words) return field.focus();
    let trouble = "";
    try {
      await readArrived(whole, signal);
    } catch (error) {
      if (signal.aborted || error instanceof Locked) return;
      trouble = t("the-search-broke-off", { reason: explain(error) });
    }
    const pages = [...texts.keys()].sort((a, b) => a - b);
    const matches = pages.flatMap(matchesOn);
    // Goes on from the chosen match, or else starts at the page in view.
    const current = matches.findIndex(({ page, nth }) => page === shown.page && page === chosen?.page && nth === chosen.nth);
    const ahead = Math.max(0, matches.findIndex(({ page }) => page >= shown.page));
    const index = ((current < 0 ? ahead + Math.min(step, 0) : current + step) + matches.length) % matches.length;
    chosen = matches[index] ?? null;
    const found = chosen ? t("match-on-page", { number: index + 1, count: matches.length, page: chosen.page }) : t("no-match");
    const guess = chosen?.isGuess ? t("its-lines-were-joined") : "";
    setText(status, joined([found, guess, scope(), trouble]));
    rest.hidden = isWhole || texts.size >= shown.count;
    if (chosen && chosen.page !== shown.page) turnTo(chosen.page);
    else mark();
  }

  /** Says what a search did not cover, so that "No match" misleads nobody. */
  function scope() {
    const blank = [...texts.values()].filter((text) => !text.trim()).length;
    const [searched, count] = [texts.size, shown.count];
    const partial = texts.size < shown.count && (isWhole ? t("searched-only-readable", { searched, count }) : t("searched-only-arrived", { searched, count }));
    const unproven = [...texts].filter(([page, text]) => text.trim() && !extras.get(page)?.isWhole).length;
    const doubt = unproven > 0 ? t("pages-maybe-unsearched", { count: unproven }) : "";
    return joined([partial, doubt, blank > 0 && t("pages-without-text", { count: blank })]);
  }

  /** Marks the matches on the page in view, and says whether it has scrolled to the chosen one. */
  function mark() {
    let text = "";
    const pieces = shown.pieces.map(({ text: piece, element }) => {
      element?.classList.remove("match", "current");
      return { element, start: text.length, end: (text += fold(piece)).length };
    });
    let [first, target] = [0, null];
    offsetsIn(text, words).forEach((offset, nth) => {
      while (pieces[first].end <= offset) first++;
      for (let at = first; pieces[at]?.start < offset + words.length; at++) {
        const { element } = pieces[at];
        element?.classList.add("match");
        if (chosen?.page !== shown.page || chosen.nth !== nth) continue;
        element?.classList.add("current");
        target ??= element;
      }
    });
    target?.scrollIntoView({ block: "nearest", inline: "nearest" });
    return Boolean(target);
  }

  /** Takes note of the page that is now shown, and says whether it has scrolled to a match. */
  function drawn(page, count, pieces) {
    isStale ||= !texts.has(page);
    keep(page, pieces.map(({ text }) => text).join(""));
    const isFirst = !shown;
    shown = { page, count, pieces };
    if (isFirst && (field.value = file.sought ?? "")) find(1);
    if (chosen && chosen.page !== page) {
      chosen = null;
      setText(status, "");
    }
    return Boolean(words) && mark();
  }

  field.oninput = () => {
    nextSearch();
    [words, chosen, rest.hidden] = ["", null, true];
    setText(status, "");
    mark();
  };
  field.onkeydown = ({ key, shiftKey, isComposing }) => void (key === "Enter" && !isComposing && find(shiftKey ? -1 : 1));
  return { controls: make("p", { className: "find actions", role: "search", ariaLabel: t("this-pdf") }, field, ...buttons), status, rest, field, drawn };
}
