// Publishing a file or folder: choose, read the summary, confirm.

import { acceptsCaution } from "./allowance.js";
import { call } from "./api.js";
import { showArticle } from "./article.js";
import { Failure } from "./failure.js";
import { explain, t } from "./language.js";
import { pick } from "./picker.js";
import { chosenOptions, showOptions } from "./publish-options.js";
import { STEPS } from "./review-words.js";
import { onState, refresh } from "./state.js";
import { canClean, describe, describeCleaning } from "./summary.js";
import { showPanel } from "./tabs.js";
import { announce, attempt, byId, latest, make, setText } from "./view.js";

const nextReview = latest();
const nextPreview = latest();
/** The client keeps only the latest summary, so tabs tell each other of a new one. */
const otherTabs = new BroadcastChannel("summaries");
/** The place that was chosen, and the options. */
let selection = null;
let reviewed = null;

const inTab = (work) => attempt("publish-error", work);

/** Makes a new summary of a source that has changed since its last one. */
export function reviewAgain(outdated) {
  showPanel("publish");
  showOptions(outdated);
  return inTab(() => review(outdated));
}

async function choose() {
  const chosen = await pick(t("choose-a-file-or-folder-to-publish"), { files: true, folders: true });
  if (chosen) await review({ place: chosen.place, ...chosenOptions() });
}

/** Makes clean copies of the chosen photos and videos, and a summary of those. */
async function clean() {
  const { id } = reviewed;
  const signal = forget();
  showWork(t("making-a-clean-copy"));
  const cleaned = await call("clean", id, { signal }).finally(() => signal.aborted || showWork(""));
  // The patterns have been applied to the originals, and are not meant for the copies' names.
  await review({ ...selection, place: cleaned.place, excludes: [] });
  byId("summary").prepend(...describeCleaning(cleaned));
}

async function review(wanted, notice = "") {
  const signal = forget();
  selection = wanted;
  showWork(t("checking-for-location-author"));
  try {
    reviewed = await call("review", selection, { signal });
    otherTabs.postMessage(null);
    reviewed.front = await call("front", { review: reviewed.id }, { signal });
  } finally {
    if (!signal.aborted) showWork("");
  }
  setText(byId("review-notice"), notice);
  byId("summary").append(...describe(reviewed));
  byId("preview-choice").hidden = !reviewed.front;
  byId("clean-choice").hidden = !canClean(reviewed.summary);
  byId("review").hidden = false;
  byId("review-title").focus();
}

function showWork(text) {
  setText(byId("reviewing"), text);
  byId("step").hidden = true;
  refresh();
}

function showStep({ doing, done, total }) {
  const [bar, text] = byId("step").children;
  byId("step").hidden = !doing || byId("reviewing").textContent === "";
  if (total) Object.assign(bar, { max: total, value: done });
  else bar.removeAttribute("value");
  const step = STEPS[doing] ?? doing;
  setText(text, total ? t("step-done-of", { doing: step, done, total }) : t("step-done", { doing: step, done }));
}

/** Shows the article as readers will get it, from the bytes that the summary describes. */
async function preview(file) {
  const signal = closePreview();
  const note = make("p", { className: "quiet", role: "status" }, t("loading"));
  byId("preview").append(note);
  showPreviewing(true);
  const later = () => Promise.reject(new Failure("this-works-once-the-article"));
  const show = (linked) => (linked.viewer === "article" ? preview(linked) : announce(t("readers-will-get", { name: linked.name })));
  try {
    await showArticle({ review: reviewed.id }, file, note, { show, open: later, follow: later }, signal);
  } catch (error) {
    if (signal.aborted) return;
    note.className = "error";
    setText(note, explain(error));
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
  setText(byId("show-preview"), isShown ? t("hide-the-preview") : t("preview-the-article"));
  byId("show-preview").ariaExpanded = String(isShown);
}

/** Returns the signal for the next review. */
function forget() {
  reviewed = null;
  closePreview();
  showWork("");
  if (!byId("options").contains(document.activeElement)) byId("choose").focus({ preventScroll: true });
  byId("review").hidden = byId("review-again").hidden = true;
  byId("summary").replaceChildren();
  return nextReview();
}

async function publish() {
  const { id, caution } = reviewed;
  if (!(await acceptsCaution(caution))) return;
  forget();
  showWork(t("checking-that-nothing-has-changed"));
  const { changed, isDearer } = await call("publish", { id, standsOut: Boolean(caution) }).finally(() => showWork(""));
  if (changed) return review(selection, t("nothing-was-sent-because-changed", { changed: isDearer ? t("its-cost") : changed }));
  // A base that stayed would tie the next publication to this one.
  selection = null;
  showOptions();
  byId("transfers-card").hidden = false;
  byId("transfers-title").focus();
  refresh();
}

onState(({ hasPass, step }) => {
  showStep(step);
  byId("no-pass").hidden = hasPass;
  byId("has-pass").hidden = !hasPass;
});
otherTabs.onmessage = () => {
  if (!reviewed) return;
  forget();
  byId("review-again").hidden = false;
  setText(byId("publish-error"), t("another-tab-has-made"));
};
byId("choose").onclick = () => inTab(choose);
// A summary must not stay beside options that it does not follow.
byId("options").oninput = () => {
  forget();
  byId("review-again").hidden = !selection;
};
byId("review-again").onclick = () => inTab(() => review({ ...selection, ...chosenOptions() }));
byId("show-preview").onclick = () => void (byId("preview").hasChildNodes() ? closePreview() : preview(reviewed.front));
byId("clean").onclick = () => inTab(clean);
byId("confirm").onclick = () => inTab(publish);
byId("back").onclick = () => void forget();
