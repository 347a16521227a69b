// Back and Escape leave what is open. The browser's history gets a depth, and no name or key.

import { byId } from "/view.js";

/** Each has `isOpen()` and `leave()`. The innermost comes first. */
const levels = [];
/** Whether the page itself is going back, past something that was closed in another way. */
let isTrimming = false;

const openLevels = () => levels.filter(({ isOpen }) => isOpen());
const historyDepth = () => history.state?.depth ?? 0;

/** Adds a level outside the earlier ones. Call `syncHistory` when it opens or closes. */
export function addLevel(isOpen, leave) {
  levels.push({ isOpen, leave });
}

/** Gives the history one entry for each level that is open. */
export function syncHistory() {
  if (isTrimming || !byId("page")) return;
  const depth = openLevels().length;
  for (let next = historyDepth() + 1; next <= depth; next++) history.pushState({ depth: next }, "");
  isTrimming = historyDepth() > depth;
  if (isTrimming) history.go(depth - historyDepth());
}

function onPopState() {
  if (!isTrimming && byId("page")) {
    document.querySelectorAll("dialog[open]").forEach((dialog) => dialog.close());
    const open = openLevels();
    open.slice(0, Math.max(0, open.length - historyDepth())).forEach(({ leave }) => leave());
  }
  isTrimming = false;
  syncHistory();
}

/** Escape belongs first to a dialog, a film that fills the screen, or a field with text in it. */
function onEscape({ key, target, defaultPrevented, isComposing, repeat }) {
  if (key !== "Escape" || defaultPrevented || isComposing || repeat || !byId("page")) return;
  const isTyping = target.matches?.("input, textarea") && target.value;
  if (!isTyping && !document.fullscreenElement && !document.querySelector("dialog[open]")) openLevels()[0]?.leave();
}

const [item, viewer] = [byId("item"), byId("viewer")];
// A file of a folder goes back to the folder's list. A folder that has an index is an article.
const isInFolder = () => viewer.checkVisibility() && !byId("listing").hidden && byId("view").hidden;
addLevel(isInFolder, () => viewer.querySelector(":scope > .actions > button:last-child").click());
addLevel(() => item.checkVisibility(), () => byId("close").click());
const watcher = new MutationObserver(syncHistory);
for (const element of [item, viewer, ...document.querySelectorAll("[role=tabpanel]")]) watcher.observe(element, { attributeFilter: ["hidden"] });
// The list puts itself back where it was, and the browser need not store that place.
history.scrollRestoration = "manual";
addEventListener("popstate", onPopState);
addEventListener("keydown", onEscape);
