// The timeline: the stories of all feeds or of one, newest first, and the search in them.

import { call } from "./api.js";
import { addLevel, syncHistory } from "./back.js";
import { ALL, NEW, countNew, feedChooser, feedNotes, nameOf, showCount, timelineNotes } from "./feeds.js";
import { arrowKeys } from "./input.js";
import { joined, t } from "./language.js";
import { offerCopy } from "./links.js";
import { ask } from "./question.js";
import { hasBeenSeen, noteTitlesOnScreen } from "./seen.js";
import { onState, state } from "./state.js";
import { cancelOpening, storyRow } from "./story-row.js";
import { attempt, byId, fill, foreign, keyedRows, latest, make, onChange, relabel, setText } from "./view.js";

/** By whether follows are kept. */
const WHAT_IS_NEW = {
  yes: t("stories-that-were-posted-after"),
  no: t("this-page-has-no-record"),
  locked: t("the-feeds-that-you-keep"),
};

const [list, search] = [byId("timeline"), byId("story-search")];
const nextLoad = latest();
const showChooser = feedChooser(choose);
const showRows = keyedRows(list, (story) => storyRow(story, reload), () => byId("timeline-title"));

/** A feed's address, ALL or NEW. */
let chosen = ALL;
/** How often the reader has asked for older stories. */
let more = 0;
let feeds = [];
/** The ids of the corrections in the list. */
let corrections = [];
let isLoading = false;

const inTab = (work) => () => attempt("stories-error", work);
const chosenFeed = () => feeds.find(({ id }) => id === chosen);
const filter = () => ({ feed: chosenFeed()?.id, onlyNew: chosen === NEW, search: search.value, more });

async function load() {
  const signal = nextLoad();
  isLoading = true;
  try {
    show(await call("stories", filter(), { signal }));
  } finally {
    if (!signal.aborted) isLoading = false;
  }
}

/** Not through inTab, which would wipe an error that the reader has yet to read. */
function reload() {
  load().catch(() => {});
}

function choose(id) {
  [chosen, more] = [id, 0];
  cancelOpening();
  syncHistory();
  reload();
}

function show({ feeds: followed, stories, matches }) {
  feeds = followed;
  corrections = stories.filter(({ replaces }) => replaces).map(({ id }) => id);
  const feed = chosenFeed();
  if (!feed && chosen !== ALL && chosen !== NEW) return choose(ALL);
  offerFollowing(feeds.length === 0 && state.feeds.kept !== "locked");
  byId("reader").hidden = feeds.length === 0;
  showTabCount(countNew(feeds));
  showChooser(feeds, chosen);
  showHead([chosen, state.state, state.feeds.kept, feed ?? feeds.map((it) => [nameOf(it), it.forked, it.unconfirmed, it.incomplete])]);
  const lookalikes = new Set(feeds.filter((it) => it.hasLookalike).map((it) => it.fingerprint));
  showRows(stories.map((story) => ({ ...story, showsFeed: !feed, hasLookalike: lookalikes.has(story.fingerprint) })));
  byId("mark-read").hidden = countNew(feed ? [feed] : feeds) === 0 || search.value.trim() !== "";
  byId("older").hidden = stories.length === matches;
  setText(byId("older"), t("older-stories", { count: matches - stories.length }));
  setText(byId("timeline-status"), statusOf(matches));
  noteTitlesOnScreen();
}

const showTabCount = onChange((count) => showCount(byId("new-count"), count));

const offerFollowing = onChange((isEmpty) => {
  byId("no-feeds").hidden = !isEmpty;
  if (isEmpty) byId("following").open = true;
});

const showHead = onChange(() => {
  const feed = chosenFeed();
  fill(byId("timeline-title"), feed ? foreign(nameOf(feed)) : chosen === NEW ? t("new-stories") : t("all-stories"));
  byId("feed-notes").replaceChildren(...(feed ? feedNotes(feed) : timelineNotes(feeds)));
  if (chosen === NEW) byId("feed-notes").prepend(make("p", { className: "quiet" }, WHAT_IS_NEW[state.feeds.kept]));
  byId("unfollow").hidden = byId("copy-address").hidden = !feed;
  if (feed) relabel(byId("unfollow"), t("unfollow"), joined([nameOf(feed), feed.fingerprint]));
});

function statusOf(matches) {
  if (search.value.trim()) return matches > 0 ? t("stories-found", { count: matches }) : t("no-title-has-all");
  if (chosenFeed() || matches > 0) return "";
  if (state.state !== "offline" && feeds.some(({ checking }) => checking)) return t("looking-for-the-newest-stories");
  return chosen === NEW ? whyNoneIsNew() : t("no-stories-yet-choose");
}

/** "Nothing new" takes a record of earlier visits, and feeds that have been read to their end. */
function whyNoneIsNew() {
  if (state.state !== "online") return t("new-stories-cannot-be-looked");
  if (feeds.some(({ unconfirmed, incomplete }) => unconfirmed || incomplete)) return t("none-has-come-but-some");
  if (state.feeds.kept === "yes") return t("nothing-new");
  return t("none-is-known");
}

async function unfollow() {
  const feed = chosenFeed();
  const loss = t("its-stories-leave-this-page");
  if (!(await ask(t("unfollow-this-feed"), { yes: t("unfollow"), no: t("keep-following") }, foreign(feed.name ?? feed.fingerprint), loss))) return;
  await call("unfollow", { text: feed.id });
  byId(feeds.length > 1 ? "timeline-title" : "stories-tab").focus();
  choose(ALL);
}

async function markRead() {
  await call("mark-read", { ...filter(), seenCorrections: corrections.filter(hasBeenSeen) });
  byId("timeline-title").focus();
  await load();
  // Corrections that were never on the screen are left, and must now come onto it.
  if (!byId("mark-read").hidden) choose(NEW);
}

async function showOlder() {
  const shown = list.children.length;
  more += 1;
  await load();
  list.children[shown]?.querySelector("button").focus();
}

/** The minute is among these because rows say how old they are. */
const loadOnChange = onChange(reload);
onState(({ feeds, state }) => isLoading || loadOnChange([feeds, state, new Date().getMinutes()]));

// Opening a story marks it read, in whichever tab that happens. It takes the list's place, at the top.
new MutationObserver(() => {
  if (byId("item").hidden) return;
  setText(byId("stories-error"), "");
  if (byId("stories").contains(byId("item"))) byId("way-back").scrollIntoView();
  reload();
}).observe(byId("item"), { attributeFilter: ["hidden"] });

// Another tab may have opened a story meanwhile.
document.addEventListener("visibilitychange", reload);
new MutationObserver(reload).observe(byId("stories"), { attributeFilter: ["hidden"] });

addLevel(
  () => Number(chosen !== ALL && !byId("stories").hidden),
  () => {
    const left = chosen;
    choose(ALL);
    return () => choose(left);
  },
);
arrowKeys(list);
search.oninput = () => choose(chosen);
search.onkeydown = (event) => {
  if (event.isComposing) return;
  if (event.key === "Escape" && search.value) {
    search.value = "";
    choose(chosen);
  } else if (event.key === "Enter" || event.key === "ArrowDown") {
    list.querySelector("button")?.focus();
  } else {
    return;
  }
  event.preventDefault();
};
byId("to-list").onclick = () => byId("close").click();
byId("copy-address").onclick = () => offerCopy(t("this-feeds-address"), chosenFeed().id, t("whoever-has-the-address"));
byId("unfollow").onclick = inTab(unfollow);
byId("mark-read").onclick = inTab(markRead);
byId("older").onclick = inTab(showOlder);
