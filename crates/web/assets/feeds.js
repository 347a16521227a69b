// The followed feeds: the choice of one, and what a reader must know about it.

import { number } from "./format.js";
import { arrowKeys } from "./input.js";
import { state } from "./state.js";
import { fingerprint } from "./story.js";
import { byId, foreign, keyedRows, make, onChange } from "./view.js";

export const ALL = "all";
export const NEW = "new";

const caution = (...parts) => make("p", { className: "caution" }, ...parts);

export const nameOf = (feed) => feed.name ?? "A new feed";
export const countNew = (feeds) => feeds.reduce((sum, feed) => sum + feed.new, 0);

/** Makes `element` show a count of new stories, or nothing. */
export function showCount(element, count) {
  element.replaceChildren(...(count > 0 ? [" ", make("span", {}, number(count), make("span", { className: "spoken" }, " new"))] : []));
}

/** Returns a function that lists feeds, and marks the chosen one. `choose` takes a feed's id, ALL or NEW. */
export function feedChooser(choose) {
  const list = byId("feeds");
  const row = ({ id }) => {
    const [name, count] = [make("span", { className: "label" }), make("span", { className: "count" })];
    const control = make("button", { onclick: () => choose(id) }, name, count);
    const show = onChange((feed) => {
      const note = feed.forked ? "Changed an entry" : feed.hasLookalike || feed.name === null ? feed.fingerprint : feed.closed && "Closed";
      name.replaceChildren(foreign(nameOf(feed)), note ? make("small", {}, note) : "");
      showCount(count, feed.new);
      control.ariaCurrent = feed.isChosen ? "true" : null;
    });
    return { element: make("li", { className: id === ALL || id === NEW ? id : "feed" }, control), show };
  };
  const showRows = keyedRows(list, row, () => byId("timeline-title"));
  arrowKeys(list);
  return (feeds, chosen) => {
    const views = [{ id: ALL, name: "All stories", new: 0 }, { id: NEW, name: "New", new: countNew(feeds) }];
    showRows([...views, ...feeds].map((feed) => ({ ...feed, isChosen: feed.id === chosen })));
  };
}

const UNCONFIRMED = " may have newer stories, which the servers that you reach it through are not passing on.";
const INCOMPLETE = " has entries that cannot be read just now. They may correct those that are shown.";

/** What stands over one feed's stories. */
export function feedNotes(feed) {
  const progress = progressOf(feed);
  return [
    make("p", { className: "quiet" }, feed.frontPage && "The network's front page · ", "Fingerprint ", fingerprint(feed.fingerprint), progress && ` · ${progress}`),
    feed.hasLookalike && caution("Another feed that you follow has a name like this one. Anyone can take any name, so compare the fingerprint with the source's own."),
    feed.forked && caution("This feed has changed or dropped an entry. Its secret may have been stolen."),
    feed.unconfirmed && caution("This feed", UNCONFIRMED),
    feed.incomplete && caution("This feed", INCOMPLETE),
    feed.closed && caution("Its owner has closed this feed, so nothing more will come."),
  ].filter(Boolean);
}

/** What stands over the stories of all feeds. */
export function timelineNotes(feeds) {
  const forked = feeds.filter((feed) => feed.forked);
  return [
    ...forked.map((feed) => caution(foreign(nameOf(feed)), " has changed or dropped an entry. Its secret may have been stolen.")),
    ...feeds.filter((feed) => feed.unconfirmed).map((feed) => caution(foreign(nameOf(feed)), UNCONFIRMED)),
    ...feeds.filter((feed) => feed.incomplete).map((feed) => caution(foreign(nameOf(feed)), INCOMPLETE)),
  ];
}

function progressOf({ checking, found, unconfirmed, total }) {
  if (checking) return state.state === "offline" ? "Not checked while offline" : "Looking for its newest stories…";
  if (!found && unconfirmed) return "Nothing has come yet";
  if (!found) return "Not found: it has no entry yet, or it is on another network";
  return total === 0 && "It has no entries";
}
