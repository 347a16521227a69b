// @ts-check
// Every text of the page is a message in languages/*.ftl, in the format of projectfluent.org.
//
// `t` gives a phrase, which finds its words only when it is shown. So the language can change without
// loading the page again, which at the site would begin a new visit. phrases.js puts phrases on the page.

import { noticeOf } from "./failure.js";
import { FluentBundle, FluentResource } from "./vendor/fluent/index.js";

/** @import {Notice} from "./failure.js" */

/** Each catalogue's language, with its own name for itself. */
// eslint-disable-next-line shelf/texts
export const LANGUAGES = { en: "English", ar: "العربية", es: "Español", fa: "فارسی", ru: "Русский", zh: "中文" };
const WRITTEN_LEFTWARDS = ["ar", "fa"];
/** Letters and marks that can turn a line around. */
const TURNS_A_LINE = /[\u0590-\u08ff\u200f\u202a-\u202e\u2066-\u2069\ufb1d-\ufdff\ufe70-\ufefc\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]/u;
const [ISOLATE, END_ISOLATE] = ["\u2068", "\u2069"];
/** Stands on both sides of an argument's name while Fluent fills a message in. */
const SLOT = "\ue000";

/** @type {FluentBundle | null} */
let bundle = null;

/** `locale` has the browser's region too, where that is of the same language. */
export const language = { code: "en", locale: "en", direction: "ltr" };

/** A text in whichever language is chosen when it is read. Its parts are strings and elements. */
export class Phrase {
  /** @param {() => (string | Node)[]} parts */
  constructor(parts) {
    this.parts = parts;
  }

  toString() {
    return this.parts().map((part) => (typeof part === "string" ? part : part.textContent)).join("");
  }

  toJSON() {
    return this.toString();
  }
}

/** @param {unknown} value @returns {(string | Node)[]} */
const partsOf = (value) => (value instanceof Phrase ? value.parts() : [typeof value === "object" && value ? /** @type {Node} */ (value) : String(value)]);

/** So that its direction of writing cannot reorder the words around it. An element sees to that itself. @param {unknown} value */
function isolated(value) {
  const parts = partsOf(value);
  const isNeeded = parts.some((part) => typeof part === "string" && (language.direction === "rtl" || TURNS_A_LINE.test(part)));
  return isNeeded ? [ISOLATE, ...parts, END_ISOLATE] : parts;
}

/** @param {string} text */
export const withoutIsolates = (text) => text.replace(/[\u2068\u2069]/g, "");

/**
 * The message `id`. A number among `args` chooses the plural and is written in the language's digits.
 * Any other argument is a string, a phrase or an element, which Fluent never sees.
 * @param {string} id
 * @param {Record<string, unknown>} [args]
 */
export function t(id, args = {}) {
  return new Phrase(() => {
    if (!bundle) return [];
    const slots = Object.entries(args).map(([name, value]) => [name, typeof value === "number" ? value : SLOT + name + SLOT]);
    const pattern = bundle.getMessage(id)?.value;
    const text = pattern ? bundle.formatPattern(pattern, Object.fromEntries(slots)) : id;
    return text.split(SLOT).flatMap((/** @type {string} */ part, /** @type {number} */ index) => (index % 2 ? isolated(args[part]) : part));
  });
}

/** Those of `values` that are not empty or false, in a row. With none it is empty too. @param {unknown[]} values @param {string | Phrase} [separator] */
export function joined(values, separator = " ") {
  const present = values.filter(Boolean);
  return present.length === 0 ? "" : new Phrase(() => present.flatMap((value, index) => [...(index > 0 ? partsOf(separator) : []), ...partsOf(value)]));
}

/** The client's words are written to follow "error: ". Those that start with a path keep their case. @param {string} text */
function sentence(text) {
  /** @param {string} line */
  const whole = (line) => line.replace(/^[a-z](?=[a-z]*[ :,])/, (first) => first.toUpperCase()) + (/[.?]$/.test(line) ? "" : ".");
  return text.split("\n").map(whole).join("\n");
}

/** Words of the client or the browser that have no message. @param {string} text */
const untranslated = (text) => t("untranslated", { text });

/** @param {Notice} notice @returns {Phrase} */
export function phraseOf({ code, args = {}, text = "" }) {
  if (!code) return untranslated(sentence(text));
  /** @param {any} value */
  const argument = (value) => (value?.code || value?.text ? phraseOf(value) : value);
  return t(code, Object.fromEntries(Object.entries(args).map(([name, value]) => [name, argument(value)])));
}

/** What to tell the reader about an error. @param {unknown} error */
export const explain = (error) => phraseOf(noticeOf(error));

/** The first of a browser's languages that has a catalogue. @param {readonly string[]} wishes */
export function preferred(wishes) {
  return wishes.map(baseOf).find((code) => Object.hasOwn(LANGUAGES, code)) ?? "en";
}

/** @param {string} tag */
const baseOf = (tag) => tag.toLowerCase().split("-")[0];

/** @param {string} code @param {string} catalogue @param {readonly string[]} [wishes] The browser's languages. */
export function useLanguage(code, catalogue, wishes = []) {
  const locale = wishes.filter((tag) => baseOf(tag) === code).find(isWellFormed) ?? code;
  Object.assign(language, { code, locale, direction: WRITTEN_LEFTWARDS.includes(code) ? "rtl" : "ltr" });
  bundle = new FluentBundle(locale, { useIsolating: false });
  bundle.addResource(new FluentResource(catalogue));
}

/** Some systems call their language "en-US@posix", on which Intl throws. @param {string} tag */
function isWellFormed(tag) {
  try {
    return Boolean(new Intl.Locale(tag));
  } catch {
    return false;
  }
}
