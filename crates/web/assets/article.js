// Shows an article in a sandboxed frame. It comes as a list of parts, so no markup is parsed here.

import { call } from "/api.js";
import { linker } from "/article-links.js";
import { gallery } from "/article-pictures.js";
import { counted } from "/format.js";
import { make, setText } from "/view.js";

const CAPTION = "The article in the frame is the publisher's. It runs nothing and contacts nobody.";
const PREVIEW_CAPTION = "This is what readers will see. They also get the whole source, with any comments and hidden text.";

const OMISSIONS = { hidden: "Hidden text", formula: "A formula", control: "A field or button", embedded: "A drawing or frame" };

/** The article is past a limit. Its source can still be shown. */
export class Refused extends Error {}

/**
 * Puts the article `file` after the status line `note`. `place` names its item or its review.
 * `actions` has `open(key, signal)`, `follow(address)` and `show(file)`.
 */
export async function showArticle(place, file, note, actions, signal) {
  const article = await call("article", { ...place, entry: file.entry }, { signal });
  if (article.refused) throw new Refused(article.refused);
  const frame = make("iframe", { title: "The article", sandbox: "allow-same-origin", src: "/article.html" });
  const pictures = gallery(place, article, signal);
  const caption = make("p", { className: "quiet" }, place.review ? PREVIEW_CAPTION : CAPTION);
  const box = make("div", { className: "article" }, pictures.offer, frame, caption);
  await new Promise((resolve) => {
    frame.onload = resolve;
    note.after(box);
  });
  signal.throwIfAborted();
  const inside = frame.contentDocument;
  if (!inside?.querySelector("link")) throw new Error("the article's frame did not load. Try again");

  const root = inside.body.appendChild(inside.createElement("main"));
  const anchors = new Map();
  build(root, article, { anchors, picture: pictures.add, link: linker(root, anchors, actions, signal) });
  if (root.firstElementChild?.localName !== "h1") root.prepend(make("h1", { dir: "auto" }, file.name));
  fit(frame, root, signal);
  // Keys do not leave a frame by themselves.
  inside.addEventListener("keydown", ({ key }) => key === "Escape" && frame.dispatchEvent(new KeyboardEvent("keydown", { key, bubbles: true })));
  pictures.start();

  const missing = article.targets.filter(({ kind }) => kind === "missing").length;
  if (article.leftOut) caption.append(" Scripts, controls, embedded content, hidden cells and notes for programs are left out of this view. The saved file has them.");
  if (article.unstyled) caption.append(" Its own styles are not shown, apart from plain rules that strike, raise, lower or hide text. They can change numbering or meaning.");
  const warnings = [
    article.garbled && "This article is not in UTF-8, so some characters are wrong.",
    place.review && missing > 0 && `${counted(missing, "link or picture names a file", "links or pictures name files")} that readers will not get. Publish a folder that holds all of them, with the article as index.md or index.html.`,
  ].filter(Boolean);
  setText(note, warnings.join(" "));
  if (warnings.length > 0) note.className = "notice";
}

/** The client passes on only tags and attributes from its short list. */
function build(root, { parts, targets, attributes }, { anchors, picture, link }) {
  const open = [{ element: dress(root, attributes) }];
  /** The names of the next element. They never become ids, which could shadow a document's own properties. */
  let names = [];
  const add = (element) => {
    for (const name of names) if (!anchors.has(name)) anchors.set(name, element);
    names = [];
    return open.at(-1).element.appendChild(element);
  };
  for (const part of parts) {
    if (part === "end") {
      if (open.length > 1) open.pop().finish?.();
    } else if ("text" in part) {
      if (names.length > 0 && part.text.trim()) add(make("span"));
      open.at(-1).element.append(part.text);
    } else if ("anchor" in part) {
      names.push(part.anchor);
    } else if ("omission" in part) {
      add(make("bdi", { className: "aside", dir: "ltr", lang: "en" }, ` (${OMISSIONS[part.omission]} is left out here. The saved file has it.) `));
    } else if ("picture" in part) {
      add(picture(targets[part.picture[0]], part.picture[1]));
    } else if ("link" in part) {
      const element = add(make("span"));
      open.push({ element, finish: () => link(element, targets[part.link]) });
    } else {
      const element = dress(make(part.start[0]), part.start[1]);
      // A table that is too wide scrolls by itself.
      add(element.localName === "table" ? make("div", { className: "wide", dir: element.dir }, element) : element);
      open.push({ element });
    }
  }
}

function dress(element, { dir, lang, align, span, start, value, numerals, reversed }) {
  if (dir) element.dir = dir;
  if (lang) element.lang = lang;
  if (align) element.className = align;
  if (span) [element.colSpan, element.rowSpan] = span;
  if (start !== null) element.start = start;
  if (value !== null) element.value = value;
  if (numerals) element.type = numerals;
  if (reversed) element.reversed = true;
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
