// Posting a key to a feed, and making a feed.

import { call } from "/api.js";
import { keyBox } from "/key.js";
import { pick } from "/picker.js";
import { ask } from "/question.js";
import { onState, refresh, state } from "/state.js";
import { fingerprint } from "/story.js";
import { showPanel } from "/tabs.js";
import { attempt, byId, foreign, setText } from "/view.js";

/** The lane with the largest crowd. */
const CROWDED_LANE = "reader";

let feed = null;

const inTab = (work) => () => attempt("post-error", work);
const rareLaneAdvice = (lane) =>
  `Few clients use the ${lane} lane, and a feed links its posts, so whoever watches who is online can narrow them down to you. ` +
  `Keep the key, stop the client, and post later with “lanternshelf open --lane ${CROWDED_LANE}”.`;

/** Opens the form with a key filled in. */
export function draftPost(key) {
  showPanel("post");
  byId("post-key").value = key;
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
  feed = chosen;
  byId("post-feed").replaceChildren("Post to ", foreign(feed.name));
  byId("feed-facts").replaceChildren("Fingerprint ", fingerprint(feed.fingerprint), ". Its secret is in ", foreign(feed.file), ". Whoever has that file can post, and without it you cannot.");
  byId("feed-address").lastElementChild.replaceChildren(keyBox(feed.address, feed.name, "address", "Give this to readers. It lets them follow, and not post."));
  byId("post-form").hidden = false;
  byId("post-feed").focus();
}

async function post() {
  const fields = ["post-title", "post-key", "post-replaces", "post-copies"].map(byId);
  if (!fields.every((field) => field.reportValidity())) return;
  const [title, key, replaces, copies] = fields.map(({ value }) => value);
  const isRare = state.lane.name !== CROWDED_LANE;
  const isFresh = state.transfers.some((it) => it.key && key.includes(it.key));
  const agreed = await ask(
    isRare || isFresh ? "It is safer to post later" : "Post this?",
    isRare || isFresh ? { yes: "Post now anyway", no: "Post later" } : { yes: "Post for good", no: "Not yet" },
    foreign(title),
    isRare && rareLaneAdvice(state.lane.name),
    isFresh && "This client published the story, and has been running since. Waiting some hours keeps the post apart from the upload.",
    "A post cannot be taken back, only corrected.",
  );
  if (!agreed) return;
  await call("post", { feed: feed.place, title, key, replaces: replaces ? Number(replaces) : null, copies: Number(copies) });
  fields.forEach((field) => (field.value = field.defaultValue));
  byId("transfers-card").hidden = false;
  byId("transfers-title").focus();
  refresh();
}

onState(({ hasPass, lane }) => {
  byId("post-tab").hidden = !hasPass;
  setText(byId("rare-lane"), lane.name === CROWDED_LANE ? "" : rareLaneAdvice(lane.name));
});
byId("choose-feed").onclick = inTab(choose);
byId("create-feed").onclick = inTab(create);
byId("send-post").onclick = inTab(post);
