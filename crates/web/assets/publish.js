// The "Publish" tab: choose, read the summary, confirm.

import { call, refresh } from "/api.js";
import { pick } from "/picker.js";
import { attempt, byId, latest, make, setText } from "/view.js";

const nextReview = latest();
let place = null;
let reviewed = null;

const inTab = (work) => attempt("publish-error", work);

async function choose() {
  const chosen = await pick("Choose a file or folder to publish", { files: true });
  if (!chosen) return;
  place = chosen;
  byId("hidden").checked = false;
  await review();
}

async function review() {
  const signal = nextReview();
  forget();
  setText(byId("reviewing"), "Checking for location, author and device details…");
  try {
    reviewed = await call("review", { place, hidden: byId("hidden").checked }, { signal });
  } finally {
    if (!signal.aborted) setText(byId("reviewing"), "");
  }
  byId("summary").append(...blocks(reviewed.summary));
  byId("hidden-choice").hidden = !reviewed.folder;
  byId("review").hidden = false;
  byId("review-title").focus();
}

/** The summary is the one that the command prints: statements, and indented lists under some. */
function blocks(summary) {
  const result = [];
  for (const line of summary.trimEnd().split("\n")) {
    if (!line.startsWith("  ")) {
      result.push(make("p", { className: line.startsWith("These details") ? "reveals" : "" }, line));
      continue;
    }
    if (result.at(-1).tagName !== "UL") result.push(make("ul", { tabIndex: 0 }));
    result.at(-1).append(make("li", {}, line.slice(2)));
  }
  return result;
}

function forget() {
  reviewed = null;
  byId("review").hidden = true;
  byId("summary").replaceChildren();
}

async function publish() {
  const { id } = reviewed;
  forget();
  await call("publish", { id });
  byId("transfers-card").hidden = false;
  byId("transfers-title").focus();
  refresh();
}

byId("choose").onclick = () => inTab(choose);
byId("hidden").onchange = () => inTab(review);
byId("confirm").onclick = () => inTab(publish);
byId("back").onclick = () => {
  forget();
  byId("choose").focus();
};
