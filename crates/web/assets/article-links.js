// An article's links. None has an address that the browser could follow, look up or fetch ahead.

import { onPress } from "./article-presses.js";
import { explain, joined, t } from "./language.js";
import { OUR_LANGUAGE } from "./phrases.js";
import { ask } from "./question.js";
import { announce, copyText, make, relabel, setText } from "./view.js";

/** Of an outside address, beside its link. The warning shows the rest. */
const ADDRESS_CHARS_MAX = 48;
const ENDING_CHARS = 8;
const LABEL_CHARS_MAX = 80;
const OUTSIDE_WARNING =
  t("lanternshelf-does-not-open");
const STYLED_WARNING = t("you-are-asked-because");

/** Marks an element as ours, for article.css. */
export function marked(element, kind) {
  element.setAttribute("shelf", kind);
  return element;
}

export const aside = (text) => marked(make("bdi", OUR_LANGUAGE, text), "aside");

/** Returns a function that makes the finished `element` a link to `target`. */
export function linker(root, actions, isStyled, signal) {
  // A press in a styled article does not show that the reader meant it.
  async function confirms(button, question, verb) {
    if (!isStyled) return true;
    const agrees = await ask(question, { yes: verb, no: t("back-to-the-article") }, STYLED_WARNING);
    button.focus({ preventScroll: true });
    return agrees;
  }
  const kinds = {
    outside,
    key: (element, target) => opener(element, target, actions, confirms, signal),
    feed: (element, target) => follower(element, target, actions, confirms),
    anchor: (element, { name }) => inward(element, () => jump(root, name)),
    file(element, { file }) {
      if (!element.hasChildNodes()) element.append(file.name);
      inward(element, () => actions.show(file));
    },
    missing: (element, { name }) => element.append(" ", aside(t("is-not-included", { name }))),
  };
  return (element, target) => kinds[target.kind]?.(element, target);
}

function inward(element, action) {
  Object.assign(marked(element, "link"), { role: "link", tabIndex: 0 });
  onPress(element, action);
  element.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || event.repeat || event.target !== element) return;
    // Or Firefox also presses whichever button has the focus next.
    event.preventDefault();
    action();
  });
}

/** A heading also answers to its own words, as Markdown's authors expect. */
function jump(root, name) {
  const slug = (text) => text.trim().toLowerCase().replace(/[^\p{L}\p{M}\p{N} _-]/gu, "").replaceAll(" ", "-");
  const headings = [...root.querySelectorAll("h1, h2, h3, h4, h5, h6")];
  const anchor = [...root.querySelectorAll("[id], a[data-name]")].find((it) => it.id === name || it.dataset.name === name);
  const place = ["", "top"].includes(name) ? root : (anchor ?? headings.find((it) => slug(it.textContent) === slug(name)));
  if (!place) return announce(t("the-article-has-no-such"));
  if (place.tabIndex < 0) place.tabIndex = -1;
  place.focus({ preventScroll: true });
  place.scrollIntoView();
}

function outside(element, { address }) {
  // Where the text is the address, once is enough.
  if (element.childElementCount === 0 && element.textContent.trim() === address) element.replaceChildren();
  const short = address.length > ADDRESS_CHARS_MAX ? `${address.slice(0, ADDRESS_CHARS_MAX)}…` : address;
  element.append(" ", aside(t("outside-link", { address: short })));
  inward(element, async () => {
    const code = make("code", { dir: "ltr" }, address);
    const copies = await ask(t("this-link-leads-outside-lanternshelf"), { yes: t("copy-the-address"), no: t("back-to-the-article") }, code, OUTSIDE_WARNING);
    if (copies) announce((await copyText(address)) ? t("copied-the-address") : t("the-browser-did-not-let"));
    element.focus({ preventScroll: true });
  });
  marked(element, "outside").role = "button";
}

/** The author chooses the words before the button. Only we choose what is on it and after it. */
function control(element, identity, label, fact) {
  // A link whose text is its own key has the button already.
  if (element.querySelector("[shelf=control]")?.dataset.identity === identity) return null;
  const about = joined([element.textContent.trim().slice(0, LABEL_CHARS_MAX), fact]);
  const button = make("button");
  const status = aside();
  const box = marked(make("span", OUR_LANGUAGE, button, " ", status), "control");
  box.dataset.identity = identity;
  element.append(" ", box);
  const show = (label, text = fact, isError = false) => {
    relabel(button, label, about);
    setText(status, text);
    status.toggleAttribute("data-error", isError);
    if (isError) announce(text);
  };
  show(label);
  return { button, show };
}

function opener(element, { key }, actions, confirms, closed) {
  const ending = `…${key.slice(-ENDING_CHARS)}`;
  const shown = control(element, key, t("open"), t("key-ending", { ending }));
  if (!shown) return;
  let looking = null;
  onPress(shown.button, async () => {
    if (looking) return looking.abort();
    if (!(await confirms(shown.button, t("open-the-key", { ending }), t("open")))) return;
    looking = new AbortController();
    shown.show(t("cancel"), t("looking"));
    try {
      await actions.open(key, AbortSignal.any([looking.signal, closed]));
      shown.show(t("open"));
    } catch (error) {
      if (error.name === "AbortError") shown.show(t("open"));
      else shown.show(t("open"), explain(error), true);
    }
    looking = null;
  });
}

function follower(element, { address, fingerprint, isFollowed }, actions, confirms) {
  const shown = control(element, address, t("follow"), t("feed-fingerprint", { fingerprint }));
  if (!shown) return;
  const settle = () => {
    shown.show(t("following"));
    shown.button.ariaDisabled = "true";
  };
  if (isFollowed) settle();
  onPress(shown.button, async () => {
    if (shown.button.ariaDisabled || !(await confirms(shown.button, t("follow-the-feed", { fingerprint }), t("follow")))) return;
    actions.follow(address).then(settle, (error) => shown.show(t("follow"), explain(error), true));
  });
}
