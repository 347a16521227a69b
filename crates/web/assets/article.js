// Shows an article in a sandboxed frame. It comes as a list of parts, so no markup is parsed here.

import { call, loadFrame } from "./api.js";
import { withImports } from "./article-imports.js";
import { supplier } from "./article-files.js";
import { aside, linker, marked } from "./article-links.js";
import { catchPresses } from "./article-presses.js";
import { Failure } from "./failure.js";
import { joined, t } from "./language.js";
import { make, setText } from "./view.js";

const CAPTION = t("the-article-in-the-frame");
const PREVIEW_CAPTION = t("this-is-what-readers");
const STYLED = t("it-has-styles");
const HIDDEN = t("they-hide-some");
const LEFT_OUT = t("scripts-controls-embedded-content");

const OMISSIONS = {
  formula: t("formula-left-out"),
  control: t("control-left-out"),
  embedded: t("drawing-left-out"),
};
const MATHML = "http://www.w3.org/1998/Math/MathML";

/** The article is past a limit. Its source can still be shown. */
export class Refused extends Failure {}

/**
 * Puts the article `file` after the status line `note`. `place` names its item or its review.
 * `actions` has `open(key, signal)`, `follow(address)` and `show(file)`.
 */
export async function showArticle(place, file, note, actions, signal) {
  const article = await call("article", { ...place, entry: file.entry }, { signal });
  if (article.refused) throw new Refused(article.refused);
  const { isStyled, isPlain, hasQuirks } = article;
  const frame = make("iframe", { title: t("the-article"), sandbox: "allow-same-origin" });
  const files = supplier(place, file.entry, article, signal);
  const hidden = make("span");
  const caption = make("p", { className: "quiet" }, joined([place.review ? PREVIEW_CAPTION : CAPTION, isStyled && STYLED, hidden, article.leftOut && LEFT_OUT]));
  const box = make("div", { className: isStyled ? "article styled" : "article" }, files.offer, frame, caption);
  await loadFrame(frame, hasQuirks && !isPlain, () => note.after(box));
  signal.throwIfAborted();
  const inside = frame.contentDocument;

  const root = dress(inside.body, article.body);
  marked(dress(inside.documentElement, article.html), `${isPlain ? "plain" : ""} ${isStyled ? "" : "unstyled"}`);
  const lacking = style(inside, article, files, () => warn());
  build(root, article, { picture: files.picture, link: linker(root, actions, isStyled, signal) });
  if (!isStyled && root.firstElementChild?.localName !== "h1") root.prepend(make("h1", { dir: "auto" }, file.name));
  if (!isStyled) fit(frame, root, signal);
  // Keys do not leave a frame by themselves.
  inside.addEventListener("keydown", ({ key }) => key === "Escape" && frame.dispatchEvent(new KeyboardEvent("keydown", { key, bubbles: true })));
  files.start();
  warn();
  catchPresses(frame, signal);

  function warn() {
    const missing = article.targets.filter(({ kind }) => kind === "missing").length;
    const warnings = [
      article.garbled && t("this-article"),
      lacking.size > 0 && t("some-of-this-articles-style"),
      place.review && missing > 0 && t("missing-from-preview", { count: missing }),
    ].filter(Boolean);
    setText(note, joined(warnings));
    note.className = warnings.length > 0 ? "notice" : "quiet";
    // As with the rules in article.css, for a page that waits for a script.
    for (const it of [inside.documentElement, root]) if (getComputedStyle(it).display === "none") it.style.setProperty("display", "block", "important");
    setText(hidden, isStyled && hidesText(root) ? HIDDEN : "");
  }
}

/** Whether some text is not drawn. What a reader can unfold does not count. */
function hidesText(root) {
  const texts = root.ownerDocument.createTreeWalker(root, NodeFilter.SHOW_TEXT);
  while (texts.nextNode()) {
    const { data, parentElement } = texts.currentNode;
    if (!data.trim() || parentElement.closest("details:not([open]), annotation, rp")) continue;
    if (parentElement.checkVisibility?.({ opacityProperty: true, visibilityProperty: true }) === false) return true;
  }
  return false;
}

/** Hands the article's sheets to the browser. Gives the set of those that are not whole, and calls `onChange` as it shrinks. */
function style(inside, { sheets, targets }, files, onChange) {
  const lacking = new Set();
  inside.adoptedStyleSheets = sheets.map(({ media, source }) => {
    // A sheet that is made so never imports another.
    const sheet = new inside.defaultView.CSSStyleSheet({ media });
    const fill = (text) => {
      sheet.replaceSync(text);
      if (!/@import/i.test(text)) lacking.delete(sheet);
    };
    lacking.add(sheet);
    const take = (text, file) => withImports(text, file, files, (all) => (fill(all), queueMicrotask(onChange)));
    if ("text" in source) take(source.text);
    else files.sheet(targets[source.link], (text) => take(text, targets[source.link].file));
    return sheet;
  });
  return lacking;
}

/** The client passes on only tags and attributes from its lists. */
function build(root, { parts, targets, isStyled }, { picture, link }) {
  const inside = root.ownerDocument;
  const open = [{ element: root }];
  const add = (element) => open.at(-1).element.appendChild(element);
  for (const part of parts) {
    if (part === "end") {
      if (open.length > 1) open.pop().finish?.();
    } else if ("text" in part) {
      open.at(-1).element.append(part.text);
    } else if ("omission" in part) {
      add(aside(OMISSIONS[part.omission]));
    } else if ("picture" in part) {
      add(picture(targets[part.picture[0]], dress(inside.createElement("img"), part.picture[1])));
    } else if ("link" in part) {
      const element = add(dress(inside.createElement("a"), part.link[1]));
      open.push({ element, finish: () => link(element, targets[part.link[0]]) });
    } else {
      const element = dress(create(inside, part.start[0]), part.start[1]);
      // A table that is too wide scrolls by itself.
      add(!isStyled && element.localName === "table" ? marked(make("div", { dir: element.dir }, element), "wide") : element);
      open.push({ element });
    }
  }
}

function create(inside, { html, math, unknown }) {
  if (math) return inside.createElementNS(MATHML, math);
  const element = inside.createElement(html ?? unknown);
  // No custom element is defined in the frame.
  return html || unknown.includes("-") || element instanceof inside.defaultView.HTMLUnknownElement ? element : inside.createElement("span");
}

function dress(element, { style, ...others }) {
  for (const [name, value] of Object.entries(others)) element.setAttribute(name, value);
  // The frame's policy refuses this as an attribute.
  if (style) element.style.cssText = style;
  return element;
}

/** The frame is as tall as the article, so that only the page scrolls. */
function fit(frame, root, signal) {
  const resize = () => (frame.style.height = `${Math.ceil(root.getBoundingClientRect().height)}px`);
  const observer = new ResizeObserver(() => requestAnimationFrame(resize));
  observer.observe(root);
  signal.addEventListener("abort", () => observer.disconnect());
  resize();
}
