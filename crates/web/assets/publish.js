// Publishing a file or folder: choose, read the summary, confirm.

import { acceptsCaution } from "/allowance.js";
import { call } from "/api.js";
import { showArticle } from "/article.js";
import { sentence } from "/format.js";
import { pick } from "/picker.js";
import { onState, refresh, state } from "/state.js";
import { describe } from "/summary.js";
import { showPanel } from "/tabs.js";
import { announce, attempt, byId, latest, make, setText } from "/view.js";

const nextReview = latest();
const nextPreview = latest();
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
    reviewed.front = await call("front", { review: reviewed.id }, { signal });
  } finally {
    if (!signal.aborted) setText(byId("reviewing"), "");
  }
  setText(byId("review-notice"), notice);
  byId("summary").append(...describe(reviewed, state));
  byId("hidden").checked = selection.hidden;
  byId("hidden-choice").hidden = !reviewed.paths;
  byId("preview-choice").hidden = !reviewed.front;
  byId("review").hidden = false;
  byId("review-title").focus();
}

/** Shows the article as readers will get it, from the bytes that the summary describes. */
async function preview(file) {
  const signal = closePreview();
  const note = make("p", { className: "quiet", role: "status" }, "Loading…");
  byId("preview").append(note);
  showPreviewing(true);
  const later = () => Promise.reject(new Error("this works once the article is published"));
  const show = (linked) => (linked.viewer === "article" ? preview(linked) : announce(`Readers will get ${linked.name}.`));
  try {
    await showArticle({ review: reviewed.id }, file, note, { show, open: later, follow: later }, signal);
  } catch (error) {
    if (signal.aborted) return;
    note.className = "error";
    setText(note, sentence(error.message));
  }
}

/** Returns the signal for the next preview. */
function closePreview() {
  if (byId("preview").contains(document.activeElement)) byId("show-preview").focus();
  byId("preview").replaceChildren();
  showPreviewing(false);
  return nextPreview();
}

function showPreviewing(isShown) {
  setText(byId("show-preview"), isShown ? "Hide the preview" : "Preview the article");
  byId("show-preview").ariaExpanded = String(isShown);
}

/** Returns the signal for the next review. */
function forget() {
  reviewed = null;
  closePreview();
  byId("choose").focus({ preventScroll: true });
  byId("review").hidden = true;
  byId("summary").replaceChildren();
  return nextReview();
}

async function publish() {
  const { id, caution } = reviewed;
  if (!(await acceptsCaution(caution))) return;
  forget();
  setText(byId("reviewing"), "Checking that nothing has changed…");
  const { changed } = await call("publish", { id, standsOut: Boolean(caution) }).finally(() => setText(byId("reviewing"), ""));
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
byId("show-preview").onclick = () => void (byId("preview").hasChildNodes() ? closePreview() : preview(reviewed.front));
byId("confirm").onclick = () => inTab(publish);
byId("back").onclick = () => void forget();
