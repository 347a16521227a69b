// Text, mail, Word files and tables. The client parses each, and sends only strings.

import { call } from "./api.js";
import { whileArriving } from "./arriving.js";
import { bytes } from "./format.js";
import { arrowKeys } from "./input.js";
import { joined, t } from "./language.js";
import { headerLabel, marker } from "./marks.js";
import { pdfReader } from "./pdf.js";
import { prose } from "./prose.js";
import { tableReader } from "./tables.js";
import { button, foreign, make, quiet, setText, verbFor, withMark } from "./view.js";

const ATTACHMENTS_PER_PAGE = 100;
const CUT = t("some-of-this-file");
const START = t("this-is-only-the-start");
const WORDS_ONLY = t("this-is-the-documents-text");
const OFFICE_NAME = /\.(doc[xm]?|dotx|od[tp]|pptx?)$/i;
const HTML_NAME = /\.x?html?$/i;

/** Gives the element that shows `file`. `note` is its status line. */
export async function documentReader(file, note, signal, actions) {
  const { item, entry, whole } = file;
  const { document, isPdf, isCut, isStart } = await whileArriving(file, note, call("document", { item, entry, whole }, { signal }));
  if (isPdf) return pdfReader(file, note, signal);
  const { text, mail, tables } = document;
  setText(note, joined([isCut && CUT, isStart && START, OFFICE_NAME.test(file.name) && WORDS_ONLY]));
  if (isCut) note.className = "notice";
  const all = isStart && make("p", {}, make("button", { className: "whole", onclick: () => actions.replace({ ...file, whole: true }) }, t("fetch-all", { size: bytes(file.size) })));
  const reader = make("div", { className: OFFICE_NAME.test(file.name) ? "document prose" : "document" }, all, tables ? tableReader(tables, file.sought) : mail ? mailReader(mail, file, actions) : textBox(text, file, drawerFor(file.name)));
  requestAnimationFrame(() => reader.querySelector("mark")?.scrollIntoView({ block: "nearest", inline: "nearest" }));
  return reader;
}

/** Plain text has no marks of ours. */
const drawerFor = (name) => (OFFICE_NAME.test(name) ? prose : HTML_NAME.test(name) ? marker() : withMark);

const textBox = (text, { sought }, draw = prose) => make("pre", { tabIndex: 0 }, ...draw(text.replace(/\r\n?/g, "\n"), sought));

/** A mailbox has only attachments, which are its messages. */
function mailReader({ headers, body, attachments }, file, actions) {
  const header = ([name, value]) => make("div", {}, make("dt", {}, headerLabel(name)), make("dd", {}, make("bdi", {}, ...withMark(value, file.sought))));
  const count = attachments.length;
  const title = headers.length > 0 || body ? t("attachments", { count }) : t("messages", { count });
  return make(
    "div",
    { className: "mail" },
    headers.length > 0 && make("dl", {}, ...headers.map(header)),
    attachments.length > 0 && attachmentList(attachments, title, actions),
    body && textBox(body, file),
  );
}

function attachmentList(attachments, title, { show, save }) {
  const list = make("ul", { className: "rows scrolls", ariaLabel: title });
  const more = make("button", { onclick: () => addPage()[0].querySelector("button").focus() });
  const row = (file) => {
    const controls = [button(verbFor(file), file.name, () => show(file)), button(t("save"), file.name, () => save(file))];
    return make("li", {}, foreign(file.name, "name"), make("span", { className: "controls" }, quiet(bytes(file.size)), ...controls));
  };
  const addPage = () => {
    const rows = attachments.slice(list.children.length, list.children.length + ATTACHMENTS_PER_PAGE).map(row);
    list.append(...rows);
    more.hidden = list.children.length === attachments.length;
    setText(more, t("show-more-of-the-other", { count: attachments.length - list.children.length }));
    return rows;
  };
  arrowKeys(list);
  addPage();
  return make("div", {}, make("p", { className: "strong" }, title), list, more);
}
