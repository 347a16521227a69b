// Tells the client which stories' titles have been on the screen. Any other is still new after a restart.

import { call } from "./api.js";
import { onState } from "./state.js";

const IDS_AT_ONCE = 50;

/** The titles of the list that the client has yet to hear of, each with its story's id. */
const untold = new Map();
/** The ids of those that have been on the screen since this page was loaded. */
const seen = new Set();
let isTelling = false;

export const watchTitle = (title, id) => untold.set(title, id);
export const hasBeenSeen = (id) => seen.has(id);

/** All of its height is in the window, and no dialog lies over it. */
function isOnScreen(title) {
  const { left, top, width, height } = title.getBoundingClientRect();
  const fits = !document.hidden && height > 0 && top > -1 && top + height < innerHeight + 1;
  return fits && title.contains(document.elementFromPoint(left + width / 2, top + height / 2));
}

export function noteTitlesOnScreen() {
  for (const [title, id] of untold) {
    if (isOnScreen(title)) seen.add(id);
    if (!title.isConnected && !seen.has(id)) untold.delete(title);
  }
  // After a failure, the next state tries again.
  if (!isTelling) tell().catch(() => {});
}

async function tell() {
  const batch = [...untold].filter(([, id]) => seen.has(id)).slice(0, IDS_AT_ONCE);
  if (batch.length === 0) return;
  isTelling = true;
  await call("stories-seen", batch.map(([, id]) => id)).finally(() => (isTelling = false));
  for (const [title] of batch) {
    untold.delete(title);
    title.dataset.seen = "";
  }
  await tell();
}

addEventListener("scroll", noteTitlesOnScreen, { passive: true });
// A click or a key may be about to open a story, which hides the list.
for (const kind of ["pointerdown", "keydown"]) addEventListener(kind, noteTitlesOnScreen, { capture: true });
// Whatever else brings a title into view is noticed with the next state.
onState(noteTitlesOnScreen);
