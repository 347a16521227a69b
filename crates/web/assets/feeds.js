// The followed feeds: the choice of one, and what a reader must know about it.

import { number } from "./format.js";
import { arrowKeys } from "./input.js";
import { joined, t } from "./language.js";
import { state } from "./state.js";
import { fingerprint } from "./story.js";
import { byId, foreign, keyedRows, make, onChange } from "./view.js";

export const ALL = "all";
export const NEW = "new";

const caution = (...parts) => make("p", { className: "caution" }, ...parts);

export const nameOf = (feed) => feed.name ?? t("a-new-feed");
export const countNew = (feeds) => feeds.reduce((sum, feed) => sum + feed.new, 0);

/** Makes `element` show a count of new stories, or nothing. */
export function showCount(element, count) {
  element.replaceChildren(...(count > 0 ? [" ", make("span", {}, number(count), make("span", { className: "spoken" }, " ", t("count-is-new")))] : []));
}

/** Returns a function that lists feeds, and marks the chosen one. `choose` takes a feed's id, ALL or NEW. */
export function feedChooser(choose) {
  const list = byId("feeds");
  const row = ({ id }) => {
    const [name, count] = [make("span", { className: "label" }), make("span", { className: "count" })];
    const control = make("button", { onclick: () => choose(id) }, name, count);
    const show = onChange((feed) => {
      const note = feed.forked ? t("changed-an-entry") : feed.hasLookalike || feed.name === null ? feed.fingerprint : feed.closed && t("closed");
      name.replaceChildren(foreign(nameOf(feed)), note ? make("small", {}, note) : "");
      showCount(count, feed.new);
      control.ariaCurrent = feed.isChosen ? "true" : null;
    });
    return { element: make("li", { className: id === ALL || id === NEW ? id : "feed" }, control), show };
  };
  const showRows = keyedRows(list, row, () => byId("timeline-title"));
  arrowKeys(list);
  return (feeds, chosen) => {
    const views = [{ id: ALL, name: t("all-stories"), new: 0 }, { id: NEW, name: t("new-view"), new: countNew(feeds) }];
    showRows([...views, ...feeds].map((feed) => ({ ...feed, isChosen: feed.id === chosen })));
  };
}

const forkedNote = (feed) => t("feed-forked", { feed });
const unconfirmedNote = (feed) => t("feed-unconfirmed", { feed });
const incompleteNote = (feed) => t("feed-incomplete", { feed });

/** What stands over one feed's stories. */
export function feedNotes(feed) {
  const progress = progressOf(feed);
  return [
    make("p", { className: "quiet" }, joined([feed.frontPage && t("the-networks-front-page"), t("fingerprint", { fingerprint: fingerprint(feed.fingerprint) }), progress], t("between-facts"))),
    feed.hasLookalike && caution(t("compare-the-fingerprint")),
    feed.forked && caution(forkedNote(t("this-feed"))),
    feed.unconfirmed && caution(unconfirmedNote(t("this-feed"))),
    feed.incomplete && caution(incompleteNote(t("this-feed"))),
    feed.closed && caution(t("its-owner-has-closed")),
  ].filter(Boolean);
}

/** What stands over the stories of all feeds. */
export function timelineNotes(feeds) {
  const forked = feeds.filter((feed) => feed.forked);
  return [
    ...forked.map((feed) => caution(forkedNote(foreign(nameOf(feed))))),
    ...feeds.filter((feed) => feed.unconfirmed).map((feed) => caution(unconfirmedNote(foreign(nameOf(feed))))),
    ...feeds.filter((feed) => feed.incomplete).map((feed) => caution(incompleteNote(foreign(nameOf(feed))))),
  ];
}

function progressOf({ checking, found, unconfirmed, total }) {
  if (checking) return state.state === "offline" ? t("not-checked-while-offline") : t("looking-for-its-newest-stories");
  if (!found && unconfirmed) return t("nothing-has-come-yet");
  if (!found) return t("not-found");
  return total === 0 && t("it-has-no-entries");
}
