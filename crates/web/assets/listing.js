// The files of the open folder, a page at a time.

import { call } from "/api.js";
import { bytes, counted, number } from "/format.js";
import { arrowKeys } from "/input.js";
import { attempt, button, byId, foreign, latest, make, quiet, setText } from "/view.js";
import { VERBS } from "/viewer.js";

/** A shorter list needs no search. */
const SEARCH_FILES_MIN = 10;

const list = byId("files");
const nextListing = latest();
let folder = null;

/** `actions` has a `save` and a `view`, which each take a file, `sized`, which takes the size of all files, and `listed`, which runs when the list has come. */
export function showListing(item, actions) {
  folder = { item, actions };
  byId("listing").hidden = false;
  load();
}

export function clearListing() {
  nextListing();
  byId("listing").hidden = byId("more").hidden = byId("search").hidden = true;
  byId("filter").value = "";
  list.replaceChildren();
}

async function load() {
  if (document.activeElement === byId("list-again")) byId("matches").focus();
  byId("list-again").hidden = true;
  setText(byId("matches"), "Fetching the list of files…");
  const { actions } = folder;
  await showPage(0);
  if (folder.actions === actions && list.children.length > 0) actions.listed();
}

async function showPage(skip) {
  await attempt("listing-error", () => fetchPage(skip));
  if (byId("listing-error")?.textContent) {
    setText(byId("matches"), "");
    byId("list-again").hidden = false;
  }
}

async function fetchPage(skip) {
  const search = { item: folder.item, filter: byId("filter").value, skip };
  const { files, matches, bytes: size } = await call("files", search, { signal: nextListing() });
  folder.actions.sized(size);
  const rows = files.map((file) => row({ ...file, item: folder.item }));
  if (skip === 0) list.replaceChildren();
  list.append(...rows);
  if (skip > 0) rows[0]?.querySelector("button").focus();
  const shown = skip + files.length;
  if (matches >= SEARCH_FILES_MIN) byId("search").hidden = false;
  byId("more").hidden = shown >= matches;
  setText(byId("matches"), counted(matches, "file") + (shown < matches ? `, showing ${number(shown)}` : ""));
}

function row(file) {
  const { save, view } = folder.actions;
  const controls = make(
    "span",
    { className: "controls" },
    quiet(bytes(file.size)),
    file.viewer && button(VERBS[file.viewer], file.name, () => view(file)),
    button("Save", file.name, () => save(file)),
  );
  return make("li", {}, foreign(file.name, "name"), controls);
}

arrowKeys(list);
byId("filter").oninput = () => showPage(0);
byId("more").onclick = () => showPage(list.children.length);
byId("list-again").onclick = load;
