// The reading room: the followed feeds, each with its newest stories.

import { Locked, call } from "/api.js";
import { bytes, moment, number } from "/format.js";
import { arrowKeys, onEnter } from "/input.js";
import { closeItem, openItem } from "/item.js";
import { ask } from "/question.js";
import { onState, refresh, state } from "/state.js";
import { cautions, fingerprint } from "/story.js";
import { showPanel } from "/tabs.js";
import { announce, attempt, button, byId, foreign, keyedRows, latest, make, onChange, quiet, relabel, setText } from "/view.js";

const MORE_STORIES = 20;

/** How many stories the reader has asked to see, by feed. */
const counts = {};
const nextLoad = latest();
const showFeeds = keyedRows(byId("feeds"), feedRow, () => byId("address"));
/** The count of the client's changes that the list shows. */
let shownChanges = null;

const inTab = (work) => attempt("stories-error", work);

/** Takes an address that was pasted somewhere else, and waits for the reader to press Follow. */
export function offerToFollow(address) {
  showPanel("stories");
  closeItem();
  byId("address").value = address;
  byId("follow").focus();
}

async function follow() {
  await call("follow", { text: byId("address").value });
  byId("address").value = "";
  announce("Following. Its stories will arrive by themselves.");
  refresh();
}

async function load() {
  shownChanges = state.feeds.changes;
  const feeds = await call("stories", { counts }, { signal: nextLoad() });
  byId("no-feeds").hidden = feeds.length > 0;
  showFeeds(feeds);
}

/** Tries each of the story's copies in turn. */
async function open(story, opener) {
  const onClose = () => (opener.isConnected ? opener : byId("address")).focus();
  for (const [index, key] of story.keys.entries()) {
    if (!story.ready) announce(index === 0 ? "Looking for the story…" : `Looking for copy ${index + 1} of ${story.keys.length}…`);
    try {
      return await openItem(key, { into: byId("stories"), onClose, copies: story.keys });
    } catch (error) {
      if (error.name === "AbortError" || error instanceof Locked) throw error;
      if (index + 1 < story.keys.length && state.state === "online") continue;
      byId("stories-error").scrollIntoView({ block: "center" });
      throw error;
    }
  }
}

function feedRow({ id }) {
  let feed;
  const unfollow = async () => {
    const loss = "Its stories leave this page. To follow it again you will need its address.";
    if (!(await ask("Unfollow this feed?", { yes: "Unfollow", no: "Keep following" }, foreign(feed.name ?? feed.fingerprint), loss))) return;
    await call("unfollow", { text: id });
    await load();
  };
  const showMore = async () => {
    const shown = feed.stories.length;
    counts[id] = shown + MORE_STORIES;
    await load();
    list.children[shown]?.querySelector("button").focus();
  };
  const [title, notes, list] = [make("h2", { className: "name" }), make("div"), make("ul", { className: "rows" })];
  const leave = make("button", { onclick: () => inTab(unfollow) });
  const more = make("button", { onclick: () => inTab(showMore) });
  const showStories = keyedRows(list, storyRow, () => leave);
  const showHead = onChange(() => {
    title.replaceChildren(foreign(feed.name ?? "A new feed"));
    notes.replaceChildren(...feedNotes(feed));
    list.ariaLabel = `Stories of ${feed.name}, ${feed.fingerprint}`;
    relabel(leave, "Unfollow", `${feed.name ?? ""} ${feed.fingerprint}`);
  });
  arrowKeys(list);
  return {
    element: make("section", { className: "feed" }, make("div", { className: "actions" }, title, leave), notes, list, more),
    show(value) {
      feed = value;
      showHead({ ...feed, stories: null });
      showStories(feed.stories);
      more.hidden = feed.stories.length === feed.total;
      relabel(more, `Older stories (${number(feed.total - feed.stories.length)})`, `of ${feed.name}`);
    },
  };
}

function feedNotes(feed) {
  const caution = (text) => make("p", { className: "caution" }, text);
  const progress = feed.checking ? (feed.offline ? " · Not checked while offline" : " · Looking for its newest stories…") : !feed.found ? " · Not found: it has no entry yet, or it is on another network" : feed.total === 0 ? " · It has no entries" : "";
  return [
    make("p", { className: "quiet" }, feed.frontPage && "The network's front page · ", "Fingerprint ", fingerprint(feed.fingerprint), progress),
    feed.hasLookalike && caution("Another feed that you follow has a name like this one. Anyone can take any name, so compare the fingerprint with the source's own."),
    feed.forked && caution("This feed has changed or dropped an entry. Its secret may have been stolen."),
    feed.closed && caution("Its owner has closed this feed, so nothing more will come."),
  ].filter(Boolean);
}

function storyRow({ title, number, edition, size, replaces }) {
  let story;
  const opener = button("Open", title, () => inTab(() => open(story, opener)));
  const [readiness, notes] = [make("span"), make("div", { className: "below" })];
  const facts = [`No. ${number}`, moment(edition), bytes(size), replaces && `corrects no. ${replaces}`].filter(Boolean).join(" · ");
  const name = make("div", { className: "name" }, foreign(title, "title"), quiet(facts));
  const showCautions = onChange(() => notes.replaceChildren(...cautions(story, () => inTab(() => open(story.correction, opener)))));
  const element = make("li", {}, name, make("span", { className: "controls" }, readiness, opener), notes);
  return {
    element,
    show(value) {
      story = value;
      readiness.className = story.ready ? "ready" : "quiet";
      setText(readiness, story.ready ? "Ready" : "Not here yet");
      element.classList.toggle("doubtful", Boolean(story.correction || story.disowned));
      showCautions([story.correction?.id, story.disowned, story.forked]);
    },
  };
}

onState(({ feeds }) => {
  // Not through inTab, which would wipe an error that the reader has yet to read.
  if (feeds.changes !== shownChanges && !byId("stories").hidden) load().catch(() => {});
});
byId("stories-tab").addEventListener("click", refresh);
onEnter(byId("address"), () => inTab(follow));
byId("address").oninput = ({ inputType }) => {
  if (inputType === "insertFromPaste" || inputType === "insertFromDrop") inTab(follow);
};
// A new address replaces one that failed.
byId("address").onpaste = ({ clipboardData, target }) => {
  if (/shelffeed1/i.test(clipboardData.getData("text/plain"))) target.select();
};
byId("follow").onclick = () => byId("address").value.trim() && inTab(follow);
