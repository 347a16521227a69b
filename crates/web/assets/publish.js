// Publishing a file or folder: choose, read the summary, confirm.

import { call } from "/api.js";
import { pick } from "/picker.js";
import { onState, refresh, state } from "/state.js";
import { describe } from "/summary.js";
import { showPanel } from "/tabs.js";
import { attempt, byId, latest, setText } from "/view.js";

const nextReview = latest();
/** The place that was chosen, and whether its hidden files go too. */
let selection = null;
let reviewed = null;

const inTab = (work) => attempt("publish-error", work);

/** Makes a new summary of a source that has changed since its last one. */
export function reviewAgain(outdated) {
  showPanel("publish");
  return inTab(() => review(outdated));
}

async function choose() {
  const chosen = await pick("Choose a file or folder to publish", { files: true, folders: true });
  if (chosen) await review({ place: chosen.place, hidden: false });
}

async function review(wanted, notice = "") {
  const signal = forget();
  selection = wanted;
  setText(byId("reviewing"), "Checking for location, author and device details…");
  try {
    reviewed = await call("review", selection, { signal });
  } finally {
    if (!signal.aborted) setText(byId("reviewing"), "");
  }
  setText(byId("review-notice"), notice);
  byId("summary").append(...describe(reviewed, state));
  byId("hidden").checked = selection.hidden;
  byId("hidden-choice").hidden = !reviewed.paths;
  byId("review").hidden = false;
  byId("review-title").focus();
}

/** Returns the signal for the next review. */
function forget() {
  reviewed = null;
  byId("choose").focus({ preventScroll: true });
  byId("review").hidden = true;
  byId("summary").replaceChildren();
  return nextReview();
}

async function publish() {
  const { id } = reviewed;
  forget();
  setText(byId("reviewing"), "Checking that nothing has changed…");
  const { changed } = await call("publish", { id }).finally(() => setText(byId("reviewing"), ""));
  if (changed) return review(selection, `Nothing was sent, because ${changed} changed after the summary was made. Here is a new summary.`);
  byId("transfers-card").hidden = false;
  byId("transfers-title").focus();
  refresh();
}

onState(({ hasPass }) => {
  byId("no-pass").hidden = hasPass;
  byId("has-pass").hidden = !hasPass;
});
byId("choose").onclick = () => inTab(choose);
byId("hidden").onchange = () => inTab(() => review({ ...selection, hidden: byId("hidden").checked }));
byId("confirm").onclick = () => inTab(publish);
byId("back").onclick = () => void forget();
