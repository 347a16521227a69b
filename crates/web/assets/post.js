// Posting a key to a feed, and making a feed.

import { acceptsCaution } from "./allowance.js";
import { call } from "./api.js";
import { bytes, counted, moment } from "./format.js";
import { arrowKeys } from "./input.js";
import { keyBox } from "./key.js";
import * as form from "./post-form.js";
import { pick } from "./picker.js";
import { ask } from "./question.js";
import { onState, refresh, state } from "./state.js";
import { fingerprint } from "./story.js";
import { costLine } from "./summary.js";
import { showPanel } from "./tabs.js";
import { attempt, button, byId, foreign, latest, make, quiet, setText } from "./view.js";

/** The lane with the largest crowd. */
const CROWDED_LANE = "reader";

let feed = null;
/** The drafts of this tab's posts that are not saved yet, by their transfers. */
const sent = new Map();
let isReviewing = false;
/** The feed's entries, once the reporter has asked for them. */
let entries = [];

const nextListing = latest();
const inTab = (work) => () => attempt("post-error", work);
const rareLaneAdvice = (lane) =>
  `Few clients use the ${lane} lane, and a feed links its posts, so whoever watches who is online can narrow them down to you. ` +
  `Keep the key, stop the client, and post later with “lanternshelf open --lane ${CROWDED_LANE}”.`;

/** Opens the form with a key filled in. */
export function draftPost(key) {
  showPanel("post");
  form.setKey(key);
  byId(feed ? "post-title" : "choose-feed").focus();
}

async function choose() {
  const file = await pick("Choose the feed's secret file", { files: true });
  if (file) show(await call("feed", file.place));
}

async function create() {
  const name = byId("feed-name").value;
  if (!name.trim()) throw new Error("give the feed a name first");
  const folder = await pick("Keep the feed's secret in", { folders: true });
  if (!folder) return;
  show(await call("create-feed", { name, folder: folder.place }));
  byId("feed-name").value = "";
  byId("new-feed").open = false;
  byId("feed-address").open = true;
}

function show(chosen) {
  if (feed && feed.address !== chosen.address) form.correct(null);
  feed = chosen;
  clearEntries();
  byId("post-feed").replaceChildren("Post to ", foreign(feed.name));
  byId("feed-facts").replaceChildren("Fingerprint ", fingerprint(feed.fingerprint), ". Its secret is in ", foreign(feed.file), ". Whoever has that file can post, and without it you cannot.");
  byId("feed-address").lastElementChild.replaceChildren(keyBox(feed.address, feed.name, "address", "Give this to readers. It lets them follow, and not post."));
  byId("post-form").hidden = false;
  byId("post-feed").focus();
}

async function listEntries() {
  if (!(await acceptsRisks(byId("post-key").value))) return;
  const signal = clearEntries();
  setText(byId("entries-status"), "Reading the feed…");
  try {
    entries = await call("feed-entries", feed.place, { signal });
  } finally {
    if (!signal.aborted) setText(byId("entries-status"), "");
  }
  const [count, last] = [entries.length, entries[0]?.number];
  setText(byId("entries-status"), count === 0 ? "No entry was found." : counted(count, "entry", "entries") + (count < last ? ` of ${last}. Type the number of any other.` : "."));
  byId("entries").replaceChildren(...entries.map(entryRow));
}

/** Returns the signal for the next listing. */
function clearEntries() {
  entries = [];
  byId("entries").replaceChildren();
  setText(byId("entries-status"), "");
  return nextListing();
}

function entryRow(entry) {
  const { label, title, edition, replaces, replacedBy } = entry;
  const facts = [`No. ${label}`, moment(edition), replaces && `corrects no. ${replaces}`, replacedBy && `corrected by no. ${replacedBy}`];
  const name = make("div", { className: "name" }, foreign(title, "title"), quiet(facts.filter(Boolean).join(" · ")));
  return make("li", {}, name, button("Correct", `no. ${label}, ${title}`, () => correct(entry)));
}

function correct(entry) {
  form.correct(entry);
  byId("post-title").focus();
}

async function post() {
  if (isReviewing || !form.reportValidity()) return;
  const held = form.read();
  const { title, key, replaces, copies } = held.values;
  const { place, address } = feed;
  const draft = { feed: place, title, key, replaces: held.corrected?.exact ?? (replaces.trim() || null), copies: Number(copies) };
  // The review asks the feed's servers, so this comes first.
  if (!(await acceptsRisks(key))) return;
  const reviewed = await review(draft);
  if (!form.holds(held) || feed.address !== address) throw new Error("nothing was posted, since the form was changed meanwhile. Press Post again");
  if (!(await acceptsCaution(reviewed.caution)) || !(await acceptsGap(reviewed.gap)) || !(await confirmed({ ...draft, replaces: replaces.trim() }, reviewed))) return;
  // Left in the form, it would pass into the next post.
  form.clear();
  try {
    const id = await call("post", { ...draft, standsOut: Boolean(reviewed.caution), despiteGaps: Boolean(reviewed.gap) });
    sent.set(id, { held, address, wasListed: false, hasFailed: false });
  } catch (error) {
    form.putBack(held);
    throw error;
  }
  byId("transfers-card").hidden = false;
  byId("transfers-title").focus();
  refresh();
}

function acceptsRisks(key) {
  const risks = [
    state.lane.name !== CROWDED_LANE && rareLaneAdvice(state.lane.name),
    state.transfers.some((it) => it.key && key.includes(it.key)) &&
      "This client published the story, and has been running since. Waiting some hours keeps the post apart from the upload.",
  ].filter(Boolean);
  return risks.length === 0 || ask("It is safer to post later", { yes: "Go on anyway", no: "Post later" }, ...risks);
}

function acceptsGap(gap) {
  const risk = `Entries up to no. ${gap} may be missing, so this could repeat one, or undo a correction. Go on only if you know that it is new.`;
  return !gap || ask("Part of the feed cannot be read", { yes: "Go on anyway", no: "Post later" }, risk);
}

async function review(draft) {
  isReviewing = true;
  setText(byId("post-status"), "Reading the feed and the story…");
  try {
    const reviewed = await call("review-post", draft);
    if (reviewed.cost?.fits === false) throw new Error(`nothing was posted. ${reviewed.cost.text}`);
    return reviewed;
  } finally {
    isReviewing = false;
    setText(byId("post-status"), "");
  }
}

function confirmed({ title, replaces, copies }, { feed: name, fingerprint: print, story, size, isFolder, corrects, changesFile, cost }) {
  const line = (...parts) => make("span", {}, ...parts);
  const quoted = (text) => ["“", foreign(text), "”"];
  return ask(
    "Post this?",
    { yes: "Post for good", no: "Not yet" },
    line("Title: ", ...quoted(title)),
    line("Feed: ", ...quoted(name), ", fingerprint ", fingerprint(print)),
    line("Story: ", ...quoted(story), `, ${isFolder ? "at most " : ""}${bytes(size)}, in ${counted(copies, "copy", "copies")}`),
    replaces ? line(`Corrects no. ${replaces}`, ...(corrects === null ? [", whose title could not be read"] : [": ", ...quoted(corrects)])) : "It corrects nothing.",
    changesFile === true && line(make("strong", {}, "It changes the file. "), "Followers will get ", ...quoted(story), ` in place of the file of no. ${replaces}.`),
    changesFile === false && `It keeps the file of no. ${replaces}.`,
    cost && costLine(cost),
    "A post cannot be taken back, only corrected.",
  );
}

/** A post that has failed or was cancelled comes back to the form, until it is tried again. */
function followPost(post, transfer) {
  post.wasListed ||= Boolean(transfer);
  const hasFailed = transfer ? transfer.phase === "failed" : post.wasListed;
  if (hasFailed && !post.hasFailed && feed.address === post.address) form.putBack(post.held);
  if (!hasFailed && post.hasFailed) form.takeOut(post.held);
  post.hasFailed = hasFailed;
}

onState(({ transfers }) => {
  for (const [id, post] of sent) {
    const transfer = transfers.find((it) => it.id === id);
    followPost(post, transfer);
    if (transfer?.posted) clearEntries();
    if (transfer?.posted || (post.wasListed && !transfer)) sent.delete(id);
  }
});
onState(({ hasPass, lane }) => {
  byId("post-tab").hidden = !hasPass;
  setText(byId("rare-lane"), lane.name === CROWDED_LANE ? "" : rareLaneAdvice(lane.name));
});
// A draft is stored nowhere, since it names a story.
addEventListener("beforeunload", (event) => {
  if (!form.isEmpty()) event.preventDefault();
});
arrowKeys(byId("entries"));
byId("list-entries").onclick = inTab(listEntries);
byId("correct-nothing").onclick = () => correct(null);
byId("post-replaces").oninput = ({ target }) => form.followNumber(entries.find(({ label }) => label === target.value.trim()));
byId("choose-feed").onclick = inTab(choose);
byId("create-feed").onclick = inTab(create);
byId("send-post").onclick = inTab(post);
