// Where the reader is in the open publication, and the way that led there.
//
// A place has a `listing`, a `file` that is shown above it, or both.

import { call } from "./api.js";
import { addLevel, syncHistory } from "./back.js";
import { openListings, showListing } from "./listing.js";
import { attempt, byId, latest } from "./view.js";
import { closeViewer, view } from "./viewer.js";

/** A browser keeps only 50 entries of history. */
const TRAIL_MAX = 30;

const card = byId("item");
const nextMove = latest();
/** The current place comes last. */
let trail = [];
let item = null;
let actions = null;

const here = () => trail.at(-1);

/** `outer` has what concerns the whole publication: `save(file)`, `open(key)`, `follow(address)` and `onListed()`. */
export function enter(opened, outer) {
  [item, actions] = [opened, { ...outer, show, hide, replace }];
  openListings(item, { ...outer, choose, list, reach });
  trail = [{ listing: item.folder || item.viewer === "zip" ? {} : null }];
  render({});
}

export function leavePlaces() {
  trail = [];
  nextMove();
  closeViewer();
  showListing(null);
}

/** Shows what the publication opens with. With `ifIdle`, a reader who has gone elsewhere stays there. */
export function showFront(file, { ifIdle = false } = {}) {
  const from = here();
  trail[0] = { ...trail[0], file: { ...file } };
  if (!ifIdle) {
    beginMove();
    trail.length = 1;
  }
  if (trail.length === 1) render(from);
}

/** Goes to a path that has not been looked up, such as that of a link. */
export function reach(entry) {
  return attempt("item-error", async () => {
    const { file, folder } = await call("locate", { item: item.item, entry }, { signal: nextMove() });
    const listing = (folder ?? trail[0].listing) === null ? null : { entry: folder ?? undefined };
    go(file?.viewer === "zip" ? { listing: { entry } } : { listing, file });
  });
}

/** Follows a link or an attachment. */
function show(file) {
  if (file.size === null) return reach(file.entry);
  go(file.viewer === "zip" ? { listing: { entry: file.entry } } : { listing: here().listing, file });
}

/** Opens a row of the list. It takes the place of the last one, so that Back leads to the list. */
function choose(row) {
  const isFolder = !row.isResult && (row.size === null || row.viewer === "zip");
  go(isFolder ? { listing: { entry: row.entry } } : { listing: here().listing, file: { ...row }, isChosen: true }, here().isChosen);
}

/** A list that follows the typing takes one step, and none once the field is empty. */
function list(listing) {
  const wasTyping = here().listing.filter && !here().file;
  if (wasTyping && listing.filter === "") leave();
  else go({ listing }, here().isChosen || (wasTyping && (listing.filter || listing.words)));
}

/** Shows the open file in another way. */
function replace(file) {
  go({ ...here(), file }, true);
}

function hide() {
  const { listing, isChosen } = here();
  if (isChosen || (!listing && trail.length > 1)) leave();
  else go({ listing }, true);
}

function go(place, replaces = false) {
  beginMove();
  const from = replaces ? trail.pop() : here();
  if (trail.length > 0) here().focused = document.activeElement;
  if (trail.push(place) > TRAIL_MAX) trail.splice(1, 1);
  render(from);
}

function leave() {
  beginMove();
  const left = trail.pop();
  render(left);
  return () => go(left);
}

/** A look-up that is under way must not take the reader elsewhere afterwards. */
function beginMove() {
  nextMove();
  byId("item-error").textContent = "";
}

function render(from) {
  const { listing, file, focused } = here();
  showListing(listing);
  if (!file) closeViewer();
  else if (file !== from.file) view({ ...file, item: item.item }, actions);
  const isSeen = (element) => element !== document.body && element?.checkVisibility();
  if (from.listing !== undefined && !isSeen(document.activeElement)) (isSeen(focused) ? focused : byId(listing ? "matches" : "item-name")).focus();
  syncHistory();
}

addLevel(() => (card.checkVisibility() ? trail.length - 1 : 0), leave);
