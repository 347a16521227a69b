// @ts-check
// Holds back what the page would fetch by itself at a start, unless the crowd hides that.
// A request that follows a start at once points to whoever has just started.

import { t } from "../../web/assets/language.js";
import { announce, byId, make } from "../../web/assets/view.js";
import { call } from "./transport.js";

const WAIT_MS = { least: 5000, most: 60_000 };
const POLL_MS = 100;
/** A locked screen's time does not count, since waking shows as a start does. */
const STEP_MS_MAX = 1000;
const SET_ASIDE = t("file-was-set-aside");

const notice = byId("held");
const item = byId("item");
const box = /** @type {HTMLTextAreaElement} */ (byId("key"));

/** @type {{open: () => void} | null} */
let held = null;

export const isHolding = () => held !== null;

/** What waits to be opened, if anything. It then waits no longer. */
export function takeHeld() {
  const open = held?.open;
  held = null;
  notice.hidden = true;
  return open;
}

/**
 * Calls `open` once the crowd hides it, or at a random time. What was held before is offered instead.
 * So is this, if the reader has gone on to something else by then.
 * @param {() => void} open
 */
export async function hold(open) {
  setHeldAside();
  const mine = (held = { open });
  const typed = box.value;
  const isWanted = () => held === mine && notice.isConnected;
  await waitForCrowd(isWanted, () => (notice.hidden = false));
  if (!isWanted()) return;
  const hasGoneOn = !item.hidden || ![typed, ""].includes(box.value);
  if (hasGoneOn) setHeldAside();
  else takeHeld()?.();
}

/**
 * Ends once the crowd hides a request, or at a random time, or when that is no longer wanted.
 * @param {() => boolean} isWanted
 * @param {() => void} onWaiting
 */
export async function waitForCrowd(isWanted, onWaiting) {
  const share = crypto.getRandomValues(new Uint32Array(1))[0] / 2 ** 32;
  let left = WAIT_MS.least + share * (WAIT_MS.most - WAIT_MS.least);
  for (;;) {
    const before = performance.now();
    const { state, launchIsHidden } = await call("state");
    if (!isWanted() || launchIsHidden || left <= 0) return;
    if (state === "online") onWaiting();
    await new Promise((resolve) => setTimeout(resolve, POLL_MS));
    if (state === "online") left -= Math.min(performance.now() - before, STEP_MS_MAX);
  }
}

/** Offers what is held, until the reader opens it or turns it down. */
function setHeldAside() {
  const open = takeHeld();
  if (!open) return;
  const offer = make("p", { className: "notice set-aside" }, SET_ASIDE);
  const accept = () => {
    offer.remove();
    open();
  };
  offer.append(" ", make("button", { className: "link", onclick: accept }, t("open-it")));
  offer.append(" ", make("button", { className: "link", onclick: () => offer.remove() }, t("forget-it")));
  notice.after(offer);
  announce(t("file-waits-at-the-top"));
}

byId("open-held").onclick = () => takeHeld()?.();
