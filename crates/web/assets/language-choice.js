// @ts-check
// Fills the page's fixed texts in, and lets the reader choose a language. The choice is stored nowhere and sent nowhere.

import { LANGUAGES, preferred, t, useLanguage } from "./language.js";
import { OUR_LANGUAGE, assign, rewriteAll } from "./phrases.js";
import { byId, make, setText } from "./view.js";

/** @param {string} selector */
const every = (selector) => /** @type {HTMLElement[]} */ ([...document.querySelectorAll(selector)]);

/**
 * Shows the page in the browser's language. All catalogues are here already, so that no request depends on the choice.
 * @param {Record<string, string>} catalogues
 */
export function showInOwnLanguage(catalogues) {
  const choice = /** @type {HTMLSelectElement} */ (byId("language"));
  choice.append(...Object.entries(LANGUAGES).map(([code, name]) => make("option", { value: code, lang: code }, name)));
  choice.value = preferred(navigator.languages);
  const choose = () => {
    useLanguage(choice.value, catalogues[choice.value], navigator.languages);
    byId("model-translated").hidden = choice.value === "en";
    rewriteAll();
  };
  choice.onchange = choose;
  choose();
  assign(document.documentElement, OUR_LANGUAGE);
  fillFixedTexts();
  byId("language-menu").hidden = false;
}

/** A child with `data-slot` is an argument of its parent's message. */
function fillFixedTexts() {
  for (const element of every("[data-text]")) {
    const slots = /** @type {HTMLElement[]} */ ([...element.children]).map((child) => [child.dataset.slot, child]);
    setText(element, t(String(element.dataset.text), Object.fromEntries(slots)));
  }
  for (const element of every("[data-label]")) assign(element, { ariaLabel: t(String(element.dataset.label)) });
  for (const element of every("[data-placeholder]")) assign(element, { placeholder: t(String(element.dataset.placeholder)) });
}
