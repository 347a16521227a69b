// @ts-check
// Puts phrases on the page, and remembers where, so that they follow a change of language.

import { Phrase, language, withoutIsolates } from "./language.js";

/** @type {Set<WeakRef<Node>>} */
const shown = new Set();
const forgetting = new FinalizationRegistry((/** @type {WeakRef<Node>} */ reference) => shown.delete(reference));
/** By node, how to write each of its properties again. @type {WeakMap<Node, Map<string, () => void>>} */
const writers = new WeakMap();

/** Writes now, and again with each change of language. @type {(node: Node, property: string, write: () => void) => void} */
function keepWritten(node, property, write) {
  if (!writers.has(node)) {
    const reference = new WeakRef(node);
    writers.set(node, new Map());
    shown.add(reference);
    forgetting.register(node, reference);
  }
  writers.get(node)?.set(property, write);
  write();
}

export function rewriteAll() {
  for (const reference of shown) {
    const node = reference.deref();
    if (node) writers.get(node)?.forEach((write) => write());
  }
}

/** What to append for a phrase. Anything else stays as it is. @param {Phrase | string | Node} value */
export function nodeOf(value) {
  if (!(value instanceof Phrase)) return value;
  if (value.parts().every((part) => typeof part === "string")) {
    const text = new Text();
    keepWritten(text, "data", () => (text.data = String(value)));
    return text;
  }
  // Languages put its elements in different places.
  const span = document.createElement("span");
  keepWritten(span, "children", () => span.replaceChildren(...value.parts()));
  return span;
}

/** As `Object.assign`, where a value may be a phrase. @template {Node} T @param {T} element @param {Record<string, unknown>} properties */
export function assign(element, properties) {
  for (const [name, value] of Object.entries(properties)) {
    writers.get(element)?.delete(name);
    // A label is only spoken, so it has no direction.
    const words = () => (name === "ariaLabel" ? withoutIsolates(String(value)) : String(value));
    if (value instanceof Phrase) keepWritten(element, name, () => Object.assign(element, { [name]: words() }));
    else Object.assign(element, { [name]: value });
  }
  return element;
}

/** The `lang` and `dir` of our own words, for `assign`. An article's may differ. */
export const OUR_LANGUAGE = { lang: new Phrase(() => [language.code]), dir: new Phrase(() => [language.direction]) };
