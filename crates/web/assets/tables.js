// The sheets of a spreadsheet or a CSV file. Each cell is text, and no formula is run.

import { number } from "./format.js";
import { t } from "./language.js";
import { marker, noteLabel } from "./marks.js";
import { prose } from "./prose.js";
import { foreign, make, setText, withMark } from "./view.js";

const [ROWS_PER_PAGE, CELLS_PER_PAGE] = [200, 10_000];
const NUMBER = /^[-+−]?[\d\s.,]+%?$/;

/** Starts at the sheet and page that hold the text `sought`. */
export function tableReader(tables, sought) {
  if (tables.length === 0) return make("p", { className: "quiet" }, t("it-has-no-sheets"));
  const place = make("div");
  const has = (text) => Boolean(sought) && text.includes(sought);
  const soughtRow = ({ rows, spellings, notes }) => {
    const row = rows.findIndex((cells) => cells.some(has));
    return row >= 0 ? row : (spellings.find(([, , others]) => others.some(has))?.[0] ?? (notes.some(([, text]) => has(text)) ? 0 : -1));
  };
  const choose = (chosen) => {
    tabs.forEach((tab, index) => (tab.ariaPressed = String(index === chosen)));
    place.replaceChildren(sheet(tables[chosen], Math.max(0, soughtRow(tables[chosen])), sought));
  };
  const tabs = tables.map(({ name, isHidden }, index) => make("button", { onclick: () => choose(index) }, foreign(name || t("sheet-number", { number: index + 1 })), isHidden && " ", isHidden && t("sheet-is-hidden")));
  choose(Math.max(0, tables.findIndex((table) => soughtRow(table) >= 0)));
  // An only sheet has its tab too, since its name may say "Draft". A CSV file has no name.
  return make("div", {}, (tables.length > 1 || tables[0].name !== "") && make("p", { className: "sheets actions", role: "group", ariaLabel: t("sheets") }, ...tabs), place);
}

function sheet({ name, rows, spellings, notes }, firstRow, sought) {
  const width = rows.reduce((widest, row) => Math.max(widest, row.length), 0);
  const noted = notes.length > 0 && make("dl", { className: "sheet-notes" });
  const drawNote = marker();
  for (const [label, text] of notes) noted.append(make("dt", { className: "quiet" }, noteLabel(label)), make("dd", { dir: "auto" }, ...prose(text, sought, drawNote)));
  if (width === 0) return noted || make("p", { className: "quiet" }, t("this-sheet-is-empty"));
  const perPage = Math.min(ROWS_PER_PAGE, Math.ceil(CELLS_PER_PAGE / width));
  const [body, status] = [make("tbody"), make("span", { className: "quiet", role: "status" })];
  const columns = Array.from({ length: width }, (_, column) => make("th", { scope: "col" }, letters(column)));
  const table = make("table", {}, make("thead", {}, make("tr", {}, make("td"), ...columns)), body);
  const frame = make("div", { className: "cells", dir: "ltr", tabIndex: 0, role: "region", ariaLabel: name || t("the-table") }, table);
  const spelled = new Map(spellings.map(([row, column, others]) => [`${row} ${column}`, others]));
  const cell = (text = "", others = []) => {
    const found = sought && !text.includes(sought) && others.find((other) => other.includes(sought));
    const content = draw(found ? `${text} (${found})` : text, sought);
    return make("td", { dir: "auto", className: NUMBER.test(text) ? "number" : "", title: others[0] ?? "" }, make("div", {}, ...content));
  };
  const line = (row, index) => make("tr", {}, make("th", { scope: "row" }, number(start + index + 1)), ...columns.map((_, column) => cell(row[column], spelled.get(`${start + index} ${column}`))));
  let start, draw;
  const turnTo = (wanted) => {
    if (wanted < 0 || wanted >= rows.length) return;
    start = wanted;
    // A CSV file has no name, and no marks.
    draw = name ? marker() : withMark;
    const end = Math.min(rows.length, start + perPage);
    body.replaceChildren(...rows.slice(start, end).map(line));
    frame.scrollTop = 0;
    [previous.ariaDisabled, next.ariaDisabled] = [String(start === 0), String(end === rows.length)];
    setText(status, rows.length > perPage ? t("rows-from-to", { first: start + 1, last: end, count: rows.length }) : t("rows", { count: rows.length }));
  };
  const turner = (className, text, ariaLabel, step) => {
    const button = make("button", { className, ariaLabel, hidden: rows.length <= perPage, onclick: () => turnTo(start + step) }, text);
    button.dataset.repeats = "";
    return button;
  };
  const [previous, next] = [turner("previous", t("previous"), t("previous-rows"), -perPage), turner("next", t("next"), t("next-rows"), perPage)];
  turnTo(firstRow - (firstRow % perPage));
  return make("div", {}, frame, make("p", { className: "actions" }, previous, next, status), noted);
}

/** A to Z, then AA. */
const letters = (column) => (column < 26 ? "" : letters(Math.floor(column / 26) - 1)) + String.fromCharCode(65 + (column % 26));
