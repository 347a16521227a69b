// Posting a key to a feed, and making a feed.

import { acceptsCaution } from "./allowance.js";
import { call } from "./api.js";
import { Failure } from "./failure.js";
import { bytes, moment } from "./format.js";
import { arrowKeys } from "./input.js";
import { keyBox } from "./key.js";
import { joined, t } from "./language.js";
import * as form from "./post-form.js";
import { pick } from "./picker.js";
import { ask } from "./question.js";
import { onState, refresh, state } from "./state.js";
import { fingerprint } from "./story.js";
import { costLine } from "./summary.js";
import { showPanel } from "./tabs.js";
import { attempt, button, byId, fill, foreign, latest, make, quiet, setText } from "./view.js";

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
  t("few-clients-use-the-lane", { lane, command: `lanternshelf open --lane ${CROWDED_LANE}` });

/** Opens the form with a key filled in. */
export function draftPost(key) {
  showPanel("post");
  form.setKey(key);
  byId(feed ? "post-title" : "choose-feed").focus();
}

async function choose() {
  const file = await pick(t("choose-the-feeds-secret-file"), { files: true });
  if (file) show(await call("feed", file.place));
}

async function create() {
  const name = byId("feed-name").value;
  if (!name.trim()) throw new Failure("give-the-feed-a-name");
  const folder = await pick(t("keep-the-feeds-secret-in"), { folders: true });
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
  fill(byId("post-feed"), t("post-to-name", { name: foreign(feed.name) }));
  fill(byId("feed-facts"), t("fingerprint-its-secret", { fingerprint: fingerprint(feed.fingerprint), file: foreign(feed.file) }));
  byId("feed-address").lastElementChild.replaceChildren(keyBox(feed.address, feed.name, "address", t("give-this-to-readers")));
  byId("post-form").hidden = false;
  byId("post-feed").focus();
}

async function listEntries() {
  if (!(await acceptsRisks(byId("post-key").value))) return;
  const signal = clearEntries();
  setText(byId("entries-status"), t("reading-the-feed"));
  try {
    entries = await call("feed-entries", feed.place, { signal });
  } finally {
    if (!signal.aborted) setText(byId("entries-status"), "");
  }
  const [count, last] = [entries.length, entries[0]?.number];
  setText(byId("entries-status"), count === 0 ? t("no-entry-was-found") : count < last ? t("some-entries", { count, last }) : t("all-entries", { count }));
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
  const facts = [t("entry-number", { number: label }), moment(edition), replaces && t("entry-corrects", { number: replaces }), replacedBy && t("entry-corrected-by", { number: replacedBy })];
  const name = make("div", { className: "name" }, foreign(title, "title"), quiet(joined(facts, t("between-facts"))));
  return make("li", {}, name, button(t("correct"), t("entry-number-and-title", { number: label, title }), () => correct(entry)));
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
  if (!form.holds(held) || feed.address !== address) throw new Failure("nothing-was-posted-since");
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
      t("this-client-published-the-story"),
  ].filter(Boolean);
  return risks.length === 0 || ask(t("it-is-safer-to-post"), { yes: t("go-on-anyway"), no: t("post-later") }, ...risks);
}

function acceptsGap(gap) {
  const risk = t("entries-may-be-missing", { gap });
  return !gap || ask(t("part-of-the-feed-cannot"), { yes: t("go-on-anyway"), no: t("post-later") }, risk);
}

async function review(draft) {
  isReviewing = true;
  setText(byId("post-status"), t("reading-the-feed-and-the-story"));
  try {
    const reviewed = await call("review-post", draft);
    if (reviewed.cost?.fits === false) throw new Failure("nothing-posted-at-that-cost", { reason: reviewed.cost.notice });
    return reviewed;
  } finally {
    isReviewing = false;
    setText(byId("post-status"), "");
  }
}

function confirmed({ title, replaces, copies }, { feed: name, fingerprint: print, story, size, isFolder, corrects, changesFile, cost }) {
  return ask(
    t("post-this"),
    { yes: t("post-for-good"), no: t("not-yet") },
    t("post-title-is", { title: foreign(title) }),
    t("post-feed-is", { name: foreign(name), fingerprint: fingerprint(print) }),
    t("post-story-is", { story: foreign(story), size: isFolder ? t("at-most", { amount: bytes(size) }) : bytes(size), count: copies }),
    !replaces && t("it-corrects-nothing"),
    replaces && (corrects === null ? t("corrects-unread-title", { number: replaces }) : t("corrects-title", { number: replaces, title: foreign(corrects) })),
    changesFile === true && joined([make("strong", {}, t("it-changes-the-file")), t("followers-will-get-in-place", { story: foreign(story), number: replaces })]),
    changesFile === false && t("it-keeps-the-file", { replaces }),
    cost && costLine(cost),
    t("a-post-cannot-be-taken"),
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
