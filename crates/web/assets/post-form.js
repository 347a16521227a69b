// @ts-check
// The fields of a post. What the page has filled in belongs to one entry or one post, and goes with
// it. What the reporter has typed stays.

import { t } from "./language.js";
import { byId, fill, foreign } from "./view.js";

/**
 * @typedef {"title" | "key" | "replaces" | "copies"} Name
 * @typedef {Record<Name, string>} Values
 * @typedef {{label: string, exact: string, title: string, written: string, key: string, copies: number}} Entry
 * @typedef {{values: Values, corrected: Entry | null}} Draft
 */

/** @type {Values} */
const EMPTY = { title: "", key: "", replaces: "", copies: "1" };
const NAMES = /** @type {Name[]} */ (Object.keys(EMPTY));

/** The entry that is being corrected, if the page knows it. @type {Entry | null} */
let corrected = null;
/** A failed post that the page has put back. @type {Draft | null} */
let returned = null;

/** @param {Name} name */
const field = (name) => /** @type {HTMLInputElement} */ (byId(`post-${name}`));

/** @param {Values} values */
const hasValues = (values) => NAMES.every((name) => field(name).value === values[name]);

export const isEmpty = () => hasValues(EMPTY);

export const reportValidity = () => NAMES.every((name) => field(name).reportValidity());

/** @param {Draft} draft */
export const holds = (draft) => hasValues(draft.values);

/** @returns {Draft} */
export function read() {
  const values = { ...EMPTY };
  for (const name of NAMES) values[name] = field(name).value;
  return { values, corrected };
}

export function clear() {
  write({ values: EMPTY, corrected: null });
}

/** For a story that has just been published. @param {string} key */
export function setKey(key) {
  takeOut(returned);
  field("key").value = key;
}

/** Starts a correction of `entry`, or with null ends one. @param {Entry | null} entry */
export function correct(entry) {
  takeOut(returned);
  field("replaces").value = entry?.label ?? "";
  followNumber(entry);
}

/**
 * Replaces whatever came from the last entry with the same of `entry`, whose number is in the form.
 * If the page does not know that entry, those fields are emptied.
 * @param {Entry | null | undefined} entry
 */
export function followNumber(entry) {
  const before = valuesOf(corrected);
  const after = valuesOf(entry);
  for (const name of NAMES.filter((it) => it !== "replaces")) {
    const { value } = field(name);
    const isTyped = value !== "" && value.trim() !== before[name].trim();
    if (!isTyped) field(name).value = after[name];
  }
  showCorrected(entry ?? null);
}

/** Shows a post that has failed, unless another has been begun. @param {Draft} draft */
export function putBack(draft) {
  if (!isEmpty()) return;
  write(draft);
  returned = draft;
}

/** Undoes `putBack`, unless the reporter has changed the draft since. @param {Draft | null} draft */
export function takeOut(draft) {
  if (draft && draft === returned && holds(draft)) clear();
}

/** @param {Draft} draft */
function write({ values, corrected: entry }) {
  for (const name of NAMES) field(name).value = values[name];
  returned = null;
  showCorrected(entry);
}

/**
 * @param {Entry | null | undefined} entry
 * @returns {Values}
 */
function valuesOf(entry) {
  if (!entry) return EMPTY;
  // A field of one line drops line breaks.
  const title = entry.written.replace(/[\r\n]/g, "");
  return { title, key: entry.key, replaces: entry.label, copies: String(entry.copies) };
}

/** @param {Entry | null} entry */
function showCorrected(entry) {
  corrected = entry;
  byId("correcting").hidden = !entry;
  if (entry) fill(byId("corrected"), t("this-corrects-no-change", { number: entry.label, title: foreign(entry.title) }));
}
