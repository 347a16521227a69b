// The text of a document or a mail, with its tables. The document crate's `flow.rs` gives their marks.

import { marker } from "./marks.js";
import { make } from "./view.js";

const [TABLE, TABLE_END, WIDER, LINE_END] = ["\x1c", "\x1d", "\x1f", "\u2028"];
/** Past these a browser would crash or stall, so the marks are shown as bars. */
const [DEPTH_MAX, CELLS_MAX] = [32, 50_000];

/** Gives nodes, with a mark on the text `sought`. */
export function prose(text, sought, draw = marker()) {
  if (!text.includes(TABLE)) return draw(text, sought);
  const root = make("div", { dir: "auto" });
  /** The root, and the last cell of each open table. */
  const open = [root];
  let [cells, covered, undrawn] = [0, [], 0];
  const addCell = (row) => (cells++, row.appendChild(make("td", { dir: "auto" })));
  const addRow = (body) => addCell(body.appendChild(make("tr")));
  for (const [part] of text.matchAll(/[\x1c\x1d\x1f\t\n]|[^\x1c\x1d\x1f\t\n]+/g)) {
    const [cell, depth] = [open.at(-1), open.length - 1];
    if (part === TABLE && !undrawn && depth < DEPTH_MAX && cells < CELLS_MAX) {
      open.push(addRow(cell.appendChild(make("table")).createTBody()));
      covered[depth + 1] = 0;
    } else if (part === TABLE || (undrawn && part === TABLE_END)) {
      undrawn += part === TABLE ? 1 : -1;
      cell.append("\n");
    } else if (undrawn) cell.append(...draw(part.replace("\t", " | ").replace(/[\x1f\u2028]/g, " "), sought));
    else if (depth === 0) cell.append(...draw(part, sought));
    else if (part === TABLE_END) open.pop();
    else if (part === WIDER) cell.colSpan = 1 + ++covered[depth];
    else if (part === "\t" && covered[depth] > 0) covered[depth]--;
    else if (part === "\t" && cells < 2 * CELLS_MAX) open[depth] = addCell(cell.parentNode);
    else if (part === "\n" && cells < CELLS_MAX) [open[depth], covered[depth]] = [addRow(cell.parentNode.parentNode), 0];
    else if (part === "\n" || part === "\t") [open.length, undrawn] = [depth, 1];
    else cell.append(...draw(part.replaceAll(LINE_END, "\n"), sought));
  }
  return [root];
}
