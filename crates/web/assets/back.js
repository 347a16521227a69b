// Back, Forward and Escape. The browser's history gets a depth, and no name or key.

import { byId } from "./view.js";

/** Each has `depth()` and `leave()`. The innermost comes first. */
const levels = [];
/** What Forward does, the next step last. It is in this tab's memory only. */
let ahead = [];
/** Whether the page itself is going back, past something that was closed in another way. */
let isTrimming = false;
/** Whether the page is catching up with the history. */
let isFollowing = false;
/** Whether the reader has gone to another page, from which a step back would pull them here again. */
let isAway = false;

const pageDepth = () => levels.reduce((sum, { depth }) => sum + depth(), 0);
const historyDepth = () => history.state?.depth ?? 0;
const leaveOne = () => levels.find(({ depth }) => depth() > 0)?.leave();

/**
 * Adds a level outside the earlier ones. `leave` takes one step out of it, and returns a function
 * that undoes that. Call `syncHistory` when its depth changes.
 */
export function addLevel(depth, leave) {
  levels.push({ depth, leave });
}

/** Gives the history one entry for each step. */
export function syncHistory() {
  if (isTrimming || isFollowing || isAway || !byId("page")) return;
  const depth = pageDepth();
  if (depth !== historyDepth()) ahead = [];
  for (let next = historyDepth() + 1; next <= depth; next++) history.pushState({ depth: next }, "");
  isTrimming = historyDepth() > depth;
  if (isTrimming) history.go(depth - historyDepth());
}

async function followHistory() {
  document.querySelectorAll("dialog[open]").forEach((dialog) => dialog.close());
  while (pageDepth() < historyDepth() && ahead.length > 0) {
    const before = pageDepth();
    await ahead.pop()();
    if (pageDepth() === before) ahead = [];
  }
  for (let steps = pageDepth() - historyDepth(); steps > 0; steps--) ahead.push(leaveOne());
}

async function onPopState() {
  if (!isTrimming && !isFollowing && byId("page")) {
    isFollowing = true;
    await followHistory().finally(() => (isFollowing = false));
  }
  isTrimming = false;
  syncHistory();
}

/** Escape belongs first to a dialog, a film that fills the screen, or a field with text in it. */
function onEscape({ key, target, defaultPrevented, isComposing, repeat }) {
  if (key !== "Escape" || defaultPrevented || isComposing || repeat || !byId("page")) return;
  const isTyping = target.matches?.("input, textarea") && target.value;
  if (!isTyping && !document.fullscreenElement && !document.querySelector("dialog[open]")) leaveOne();
}

const watcher = new MutationObserver(syncHistory);
for (const element of [byId("item"), ...document.querySelectorAll("[role=tabpanel]")]) watcher.observe(element, { attributeFilter: ["hidden"] });
// The list puts itself back where it was, and the browser need not store that place.
history.scrollRestoration = "manual";
addEventListener("popstate", onPopState);
addEventListener("pagehide", () => (isAway = true));
addEventListener("pageshow", () => (isAway = false));
addEventListener("keydown", onEscape);
addEventListener("locked", () => (ahead = []));
