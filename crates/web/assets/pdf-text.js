// A page's words, laid unseen over its picture, so that they can be selected and marked.

import { t } from "./language.js";
import { noteLabel } from "./marks.js";
import { foreign, make } from "./view.js";

const WORDS_MAX = 20_000;
const MEASURED_PIXELS = 100;
/** How far a line's top is above its baseline, in units of the font's size. */
const ASCENT = 0.8;

const ruler = new OffscreenCanvas(1, 1).getContext("2d");
ruler.font = `${MEASURED_PIXELS}px sans-serif`;

/** Fills `layer` and `list`, and gives each piece of text with its element. `height` is in widths of the page. */
export function showText({ words, notes }, height, layer, list) {
  const isOnPage = ({ x, y }) => x > -0.1 && x < 1 && y > 0 && y < height + 0.1;
  const pieces = words.map((word, index) => ({ text: word.text, element: index < WORDS_MAX && isOnPage(word) ? placed(word) : null }));
  layer.replaceChildren();
  for (const { text, element } of pieces) if (element) layer.append(element, ...(text.endsWith("\n") ? [make("br")] : []));

  const rows = notes.map(({ label, text }) => make("p", {}, label && foreign(noteLabel(label), "label"), label && ": ", foreign(text)));
  list.replaceChildren(make("h3", {}, t("comments-form-entries-and-attachments")), ...rows);
  list.hidden = rows.length === 0;
  return [...pieces, ...notes.map(({ text }, index) => ({ text: `${text}\n`, element: rows[index] }))];
}

/** A word that the picture lacks is shown in this computer's own font. */
function placed({ text, x, y, width, size, angle, undrawn }) {
  const element = make("span", { className: undrawn ? "undrawn" : "" }, text.replace("\n", "").replace("\t", " "));
  const natural = (ruler.measureText(text.trimEnd()).width / MEASURED_PIXELS) * size;
  const stretch = natural > 0 && width > 0 ? width / natural : 1;
  Object.assign(element.style, {
    left: `${x * 100}cqw`,
    top: `${(y - ASCENT * size) * 100}cqw`,
    fontSize: `${size * 100}cqw`,
    transform: `rotate(${angle}rad) scaleX(${undrawn ? Math.min(stretch, 1) : stretch})`,
  });
  return element;
}
