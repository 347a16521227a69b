// The list under the viewer: a folder, the files with certain names, or the results of a search.
//
// A listing has a folder's `entry`, and may have a `filter` for names or `words` to find in the
// text. It also keeps what was loaded for it, so that going back to it fetches nothing.

import { call } from "./api.js";
import { bytes } from "./format.js";
import { arrowKeys, onEnter } from "./input.js";
import { joined, t } from "./language.js";
import { fillSnippets, moreResults } from "./results.js";
import { attempt, bringUp, button, byId, foreign, latest, make, quiet, setText, verbFor } from "./view.js";

const [list, field, more] = ["files", "filter", "more"].map(byId);
const nextLoad = latest();
let item = null;
let actions = null;
let shown = null;

/** `given` has `choose(row)`, `save(row)`, `list(listing)`, `reach(entry)`, and `onListed()` for when a list has come. */
export function openListings(opened, given) {
  [item, actions] = [opened, given];
}

export function offerSearch() {
  byId("search").hidden = false;
  byId("search-text").hidden = !item.isIndexed;
  setText(byId("search-label"), item.isIndexed ? t("search-for-words") : t("find-a-file"));
}

export function showListing(listing) {
  if (listing === shown) return;
  if (shown) shown.scrollTop = list.scrollTop;
  const signal = nextLoad();
  // The way stays in view while the same folder is searched.
  if (listing && shown?.entry === listing.entry) listing.folder ??= shown?.folder;
  shown = listing;
  byId("listing").hidden = !listing;
  const typed = listing?.words ?? listing?.filter ?? "";
  if (field.value.trim() !== typed) field.value = typed;
  list.replaceChildren(...(listing?.rows ?? []));
  byId("listing-error").textContent = "";
  if (!listing) return byId("way").replaceChildren();
  list.scrollTop = listing.scrollTop ?? 0;
  if (!listing.rows) return void load();
  actions.onListed();
  showState();
  fillSnippets(item, listing, signal);
}

async function load() {
  const [listing, signal] = [shown, nextLoad()];
  const hadFocus = document.activeElement === more;
  if (document.activeElement === byId("list-again")) byId("matches").focus();
  showState(listing.words ? t("searching") : t("fetching-the-list-of-files"));
  await attempt("listing-error", async () => {
    const step = () => (listing.words ? moreResults(item, listing, row, signal) : moreFiles(listing, signal));
    let rows;
    // A search goes on until it has found something.
    while ((rows = await step()).length === 0 && listing.hasMore) showState(joined([listing.status, "…"], ""));
    (listing.rows ??= []).push(...rows);
    list.append(...rows);
    // Only the first results: later ones come while the reader is at the end of the list.
    if (listing.words && listing.rows.length === rows.length) bringUp(byId("search"));
    if (hadFocus) (rows[0]?.querySelector("button") ?? byId("matches")).focus();
  });
  if (signal.aborted || !list.isConnected) return;
  showState();
  fillSnippets(item, listing, signal);
}

async function moreFiles(listing, signal) {
  const { entry, filter = "" } = listing;
  const screen = await call("files", { item: item.item, entry, filter, from: listing.next ?? 0 }, { signal });
  Object.assign(listing, { folder: screen, next: screen.next, hasMore: screen.next !== null });
  listing.status = describe(screen, filter, (listing.rows?.length ?? 0) + screen.rows.length);
  if (filter) listing.notIndexed = scopeOfNames(screen);
  // What it adds above the list would move the rows from under the pointer.
  await actions.onListed();
  signal.throwIfAborted();
  return screen.rows.map((it) => row(it));
}

/** What a search for names has left out. */
function scopeOfNames({ way }) {
  const where = way.length > 1 && t("only-and-its-folders-were", { folder: way.at(-1).name });
  return joined([where, t("names-inside-zips-and-mail")]);
}

function describe({ children, entries, isShort, next }, filter, count) {
  if (!filter) return children === 0 ? t("this-folder-is-empty") : next === null ? t("items", { count: children }) : t("items-showing", { total: children, count });
  if (next === null) return t("files-with-name", { count });
  return isShort ? t("the-first-files", { count }) : t("files-in-first-names", { count, next, entries });
}

/** `busy` says what is being waited for. */
function showState(busy) {
  const hasFailed = !busy && byId("listing-error").textContent !== "";
  const isSearch = Boolean(shown.words || shown.filter);
  setText(byId("matches"), busy ?? shown.status ?? "");
  setText(byId("not-indexed"), shown.notIndexed ?? "");
  setText(more, busy && isSearch ? t("stop") : isSearch ? t("find-more") : t("show-more"));
  more.hidden = busy ? !isSearch && !shown.hasMore : hasFailed || (Boolean(shown.rows) && !shown.hasMore);
  more.onclick = busy && isSearch ? stop : load;
  byId("list-again").hidden = !hasFailed;
  showWay();
}

function stop() {
  fillSnippets(item, shown, nextLoad());
  showState();
}

function showWay() {
  const { folder, filter, words } = shown;
  const way = folder?.way.slice(0, words ? 1 : undefined) ?? [];
  const step = ({ entry, name }, index) =>
    index === way.length - 1 && !filter && !words
      ? make("li", { ariaCurrent: "location" }, foreign(name))
      : make("li", {}, make("button", { className: "link", onclick: () => actions.reach(entry) }, foreign(name || t("untitled"))));
  byId("way").replaceChildren(...(way.length > 1 || words ? way.map(step) : []));
}

function row(file, below) {
  const isFolder = file.size === null && !file.isResult;
  const open = () => actions.choose(file);
  const name = Object.assign(foreign(file.name, isFolder ? "name folder" : "name"), { onclick: () => getSelection().isCollapsed && opener.click() });
  const opener = button(verbFor(file), file.name, () => (opener.focus(), open()));
  const fact = isFolder ? t("folder") : file.size !== null && bytes(file.size);
  return make("li", {}, name, make("span", { className: "controls" }, fact && quiet(fact), opener, button(t("save"), file.name, () => actions.save(file))), below);
}

const findNames = () => actions.list({ entry: shown.entry, filter: field.value.trim() });
const searchText = () => (field.value.trim() ? actions.list({ entry: shown.entry, words: field.value.trim() }) : field.focus());

arrowKeys(list);
// In a long list each search costs the lane, so it waits for a press.
field.oninput = () => shown.folder?.isShort && !shown.words && findNames();
onEnter(field, () => (item.isIndexed ? searchText() : findNames()));
byId("search-text").onclick = searchText;
byId("search-names").onclick = findNames;
byId("list-again").onclick = load;
