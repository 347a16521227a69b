// The publication that is open: its facts, and the ways to save or view it.

import { call } from "./api.js";
import { addLevel } from "./back.js";
import { Failure } from "./failure.js";
import { fieldOffer } from "./field.js";
import { bytes, duration, moment } from "./format.js";
import { t } from "./language.js";
import { copyLink } from "./links.js";
import { offerSearch } from "./listing.js";
import { pickSaveFolder } from "./picker.js";
import { enter, leavePlaces, reach, showFront } from "./places.js";
import { onState, refresh, state } from "./state.js";
import { cautions, fingerprint } from "./story.js";
import { announce, attempt, byId, foreign, latest, make, onChange, setText, verbFor } from "./view.js";
import { fetchSeconds } from "./waits.js";

/** What a fetch takes beyond its size over the lane's rate. */
const ADDED_SECONDS = 0.5;
/** A story's text or picture of this size is shown before it has arrived. */
const SMALL_BYTES_MAX = 1_000_000;
/** A browser opens six connections to the client, and each download keeps one. */
const BROWSER_DOWNLOADS_MAX = 3;
/** An article with fewer files than this needs no search. */
const SEARCH_ENTRIES_MIN = 10;

/** The client's description, with the key and the options that it was opened with. */
let item = null;
/** The one that Back has left, which the client keeps open for Forward. */
let left = null;

const offerField = fieldOffer(byId("item-field"), "item-error", () => sequelOfHold(item));
const nextOpening = latest();
const inItem = (work) => attempt("item-error", work);

/**
 * Fetches the head of `key`'s publication, and shows it at the end of the element `into`.
 * `onClose` runs when the user closes it. `story` is the id of the entry that was chosen, and `copies` are its keys.
 * With `keepsLast`, what is open stays until the head has come.
 */
export async function openItem(key, { into, signal, onClose, story, copies = [], keepsLast = false }) {
  if (!keepsLast) closeItem();
  // The latest choice wins, whichever tab it was made in.
  signal = AbortSignal.any([nextOpening(), signal].filter(Boolean));
  const found = await call("open", { key }, { signal });
  const stories = await call("item-stories", { item: found.item, story, isOpening: true }, { signal });
  const savedShare = await call("saved-share", { item: found.item }, { signal });
  closeItem();
  showItem({ ...found, savedShare, key, into, onClose, story, copies, stories, feeds: null });
  if (found.linked === null) return;
  announce(t("looking-for-the-linked-file"));
  reach(found.linked);
}

function showItem(opened) {
  const { into, copies, stories, name, size, viewer } = (item = opened);
  showStories(stories);
  // A folder's size counts its list of files until that has come.
  setText(byId("item-size"), item.folder ? t("at-most", { amount: bytes(item.size) }) : bytes(item.size));
  setText(byId("save"), item.folder ? t("save-the-whole-folder") : t("save"));
  // A film begins long before all of it has come.
  const isPlayed = canPlay(item);
  setText(byId("item-wait-title"), isPlayed ? t("time-to-save-it") : t("expected-wait"));
  byId("save").classList.toggle("primary", !isPlayed);
  byId("view").classList.toggle("primary", isPlayed);
  offerToView(item.folder || viewer === "zip" ? item.front : { name, size, viewer });
  byId("search").hidden = true;
  byId("download").hidden = item.folder;
  byId("download").href = `/file/${item.item}?download=true`;
  into.append(byId("item"));
  byId("item").hidden = false;
  focusItem();
  // A story takes the place of the list, which may have been scrolled far down.
  if (byId("item-name").getBoundingClientRect().top < 0) scrollTo(0, 0);
  enter(item, ACTIONS);
  // These cost a few seconds of the lane at most, and are what the reader came for.
  const isQuiet = item.viewer === "text" || item.viewer === "image";
  const isCheap = item.isReady || (copies.length > 0 && item.size <= SMALL_BYTES_MAX);
  if (item.viewer === "pdf" || item.viewer === "article" || (isQuiet && isCheap)) showFront(item.front);
}

/** `file` is the publication itself, or a folder's index if it has one. */
function offerToView(file) {
  item.front = file;
  setText(byId("view"), file ? verbFor(file) : "");
  byId("view").hidden = !file;
}

/** A folder with an index opens as that article. */
async function showTop() {
  const asked = item;
  const [top, front] = await Promise.all([call("top", { item: item.item }), item.folder && call("front", { item: item.item })]);
  if (item !== asked) return;
  if (item.folder) setText(byId("item-size"), bytes(top.bytes));
  item.isIndexed = top.isIndexed;
  if (top.entries >= SEARCH_ENTRIES_MIN || (top.isIndexed && !front)) offerSearch();
  offerToView(front);
  if (front) showFront(front, { ifIdle: true });
}

const ACTIONS = {
  save: (file) => inItem(() => save(file)),
  // The list shows any failure of this, and can try again.
  onListed: () => (item.top ??= showTop().catch(() => item && (item.top = null))),
  open: (key, signal) => openItem(key, { into: item.into, onClose: item.onClose, signal, keepsLast: true }),
  async follow(text) {
    await call("follow", { text });
    announce(t("following-its-stories-will-arrive"));
    refresh();
  },
};

/** Opens another publication in the place of this one. */
function replaceItem(key, { story, copies }, { into, onClose } = item) {
  const errorId = into.querySelector(".error").id;
  announce(t("looking"));
  return attempt(errorId, () => openItem(key, { into, onClose, story, copies }));
}

/** For a client that has started anew. Closes what is open, if anything, and gives a way to open it again. */
export function takeItem() {
  const open = item;
  left = null;
  hideItem();
  return open && (() => replaceItem(open.key, open, open));
}

const showPosts = onChange(([stories, isLocked]) => {
  const post = (story) => [
    make("p", {}, t("posted-by", { feed: make("strong", {}, foreign(story.feed)), fingerprint: fingerprint(story.fingerprint), number: story.number, date: moment(story.edition), title: foreign(story.title) })),
    ...cautions(story, ({ id, keys }) => replaceItem(keys[0], { story: id, copies: keys })),
  ];
  const nobody = stories.length === 0 && make("p", { className: "quiet" }, t("no-feed-that-you-follow"));
  const note = isLocked ? make("p", { className: "caution" }, t("cannot-tell-while-locked")) : nobody;
  byId("item-posts").replaceChildren(...[...stories.flatMap(post), note].filter(Boolean));
});

const canPlay = ({ viewer }) => viewer === "video" || viewer === "audio";

/** A hold costs the same if nothing is fetched. Whoever would only play a film must not get a file unasked. */
const sequelOfHold = (asked) => (canPlay(asked) ? { says: t("then-play-or-save-it") } : { says: t("the-save-begins-at-once"), begin: () => item === asked && save(item) });

function showWait() {
  const { isReady, size, storedBytes, savedShare, storyShare } = item;
  const lacking = (storedBytes ?? size) * (1 - Math.max(savedShare, storyShare));
  const seconds = fetchSeconds(lacking) + ADDED_SECONDS;
  // A folder is mostly opened for a few of its files. Once it is being saved, the transfers have the offer.
  const isSaved = state.transfers.some((it) => it.kind === "save" && it.phase === "done" && it.size === size);
  offerField(isReady || isSaved || item.folder ? 0 : lacking);
  setText(byId("item-wait"), isReady ? t("none-it-has-arrived") : storedBytes === null ? t("at-most", { amount: duration(seconds) }) : t("about-time", { time: duration(seconds) }));
}

/** What is on the disk changes as saves go on or are cancelled. */
async function updateSavedShare(transfers) {
  const saves = JSON.stringify(transfers.filter(({ kind }) => kind === "save").map(({ id, done, phase }) => [id, done, phase]));
  if (!item || item.isMeasuring || item.saves === saves) return;
  const asked = Object.assign(item, { saves, isMeasuring: true });
  asked.savedShare = await call("saved-share", { item: item.item }).catch(() => 0);
  asked.isMeasuring = false;
  if (item === asked) showWait();
}

function showStories(stories) {
  item.stories = stories;
  // A correction may change the title while the story is open.
  setText(byId("item-name"), (item.copies.length > 0 && stories[0]?.title) || item.name || t("untitled"));
  // A notice has only a story's first key. Its page, which may come later, has the others.
  const keys = stories.map((story) => story.keys).find((keys) => keys.length > item.copies.length);
  if (keys && item.copies.length > 0) item.copies = keys;
  byId("other-copy").hidden = item.copies.length < 2;
  item.isReady = stories.some(({ ready }) => ready);
  item.storyShare = Math.max(0, ...stories.map(({ arrived }) => Math.min(1, arrived / item.size || 0)));
  showWait();
  showPosts([stories, state.feeds.kept === "locked"]);
}

/** A correction can come while the story is open. */
async function updateStories(feeds) {
  if (!item || item.feeds === JSON.stringify(feeds)) return;
  const asked = Object.assign(item, { feeds: JSON.stringify(feeds) });
  const stories = await call("item-stories", { item: item.item, story: item.story }).catch(() => null);
  // The next state tries again.
  if (!stories) asked.feeds = null;
  if (stories && item === asked) showStories(stories);
}

/** False if nothing is open. */
export function focusItem() {
  byId("item-name").focus({ preventScroll: true });
  return document.activeElement === byId("item-name");
}

export function closeItem() {
  const open = item ?? left;
  if (open) call("close", { item: open.item }, { keepalive: true }).catch(() => {});
  hideItem();
  left = null;
}

function hideItem() {
  item = null;
  leavePlaces();
  setText(byId("item-error"), "");
  byId("item").hidden = true;
}

/** As Close, but Forward can undo it. */
function leaveItem() {
  const leaving = (left = Object.assign(item, { top: null }));
  hideItem();
  leaving.onClose();
  return () => left === leaving && showItem(left);
}

async function save({ entry, name }) {
  await call("save", { item: item.item, entry });
  announce(t("saving-see-transfers-below", { name }));
  refresh();
}

async function download(href) {
  const { browserDownloads, canStream } = await call("state");
  if (browserDownloads >= BROWSER_DOWNLOADS_MAX) throw new Failure("downloads-are-running", { count: browserDownloads });
  if (!canStream) throw new Failure("error-too-many-streams");
  make("a", { href, download: "" }).click();
}

onState(({ saveFolder, feeds, transfers }) => {
  setText(byId("save-folder"), saveFolder);
  if (item) showWait();
  updateStories(feeds);
  updateSavedShare(transfers);
});
byId("other-copy").onclick = () => replaceItem(item.copies[(item.copies.indexOf(item.key) + 1) % item.copies.length], item);
byId("save").onclick = () => inItem(() => save(item));
byId("download").onclick = (event) => {
  event.preventDefault();
  inItem(() => download(byId("download").href));
};
byId("copy-link").onclick = () => copyLink({ item: item.item });
byId("view").onclick = () => showFront(item.front);
byId("save-in").onclick = () => inItem(pickSaveFolder);
byId("close").onclick = () => {
  const { onClose } = item;
  closeItem();
  onClose();
};
addLevel(() => Number(byId("item").checkVisibility()), leaveItem);
addEventListener("pagehide", () => byId("item") && closeItem());
