// Holds back what the page would fetch by itself at a start, unless the crowd hides that.
// A request that follows a start at once points to whoever has just started.

import { byId } from "../../web/assets/view.js";
import { call } from "./transport.js";

const WAIT_MS = { least: 5000, most: 60_000 };
const POLL_MS = 100;
/** A locked screen's time does not count, since waking shows as a start does. */
const STEP_MS_MAX = 1000;

const [notice, item] = ["held", "item"].map(byId);
let held = null;

/** What waits to be opened, if anything. It then waits no longer. */
export function takeHeld() {
  const open = held?.open;
  held = null;
  notice.hidden = true;
  return open;
}

/** Calls `open` once the crowd hides it, or at a random time. It takes the place of what was held. */
export async function hold(open) {
  const mine = (held = { open });
  const share = crypto.getRandomValues(new Uint32Array(1))[0] / 2 ** 32;
  let left = WAIT_MS.least + share * (WAIT_MS.most - WAIT_MS.least);
  for (;;) {
    const [before, { state, launchIsHidden }] = [performance.now(), await call("state")];
    if (held !== mine || !notice.isConnected) return;
    if (!item.hidden) return void takeHeld();
    if (launchIsHidden || left <= 0) return void takeHeld()();
    if (state === "online") notice.hidden = false;
    await new Promise((resolve) => setTimeout(resolve, POLL_MS));
    if (state === "online") left -= Math.min(performance.now() - before, STEP_MS_MAX);
  }
}

byId("open-held").onclick = () => takeHeld()?.();
byId("key").addEventListener("input", takeHeld);
