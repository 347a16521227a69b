// @ts-check
// Offers the faster `field` lane for a file that would take long, and shows when that is held.

import { call } from "./api.js";
import { bytes, duration } from "./format.js";
import { ask } from "./question.js";
import { onState, refresh, state } from "./state.js";
import { attempt, byId, make, onChange, setText } from "./view.js";
import { fetchSeconds, lineSteps } from "./waits.js";

/** @typedef {{span: "hour" | "four-hours", costBytes: number, beginsIn: number, endsIn: number}} Offer */

/** A hold lasts at least an hour, and may begin only in ten minutes. */
const LONG_SECONDS = 30 * 60;
const LABELS = { hour: "Go faster for one hour", "four-hours": "Go faster for four hours" };
const SEEN = "Whoever watches your connection will see that you have chosen the faster lane, as people do who fetch or publish something large. They will not see what it is for, or when you are done.";
const NO_END = "It does not stop when your file has come, since that would show the file's size. Stopping the client ends it early, and shows the same.";

/** @type {(offer: Offer, size: number, errorId: string) => Promise<void>} */
async function choose(offer, size, errorId) {
  const wait = `This would then take about ${duration(fetchSeconds(size, Infinity, lineSteps(offer)))}. The faster lane begins in about ${duration(offer.beginsIn)}, and needs 5 Mbit/s.`;
  const cost = `It uses ${bytes(offer.costBytes)} of data, whether you fetch anything or not.`;
  if (!(await ask(`${LABELS[offer.span]}?`, { yes: "Go faster", no: "Not now" }, wait, cost, SEEN, NO_END))) return;
  await attempt(errorId, () => call("hold", { span: offer.span }));
  refresh();
}

/**
 * Gives a function that fills `notice` for a fetch of so many bytes. Four hours are offered only if one is too few.
 * @type {(notice: HTMLElement, errorId: string) => (size: number) => void}
 */
export function fieldOffer(notice, errorId) {
  let latestSize = 0;
  const text = make("span");
  /** @param {Offer["span"]} span */
  const button = (span) => {
    const offer = () => state.field.offers.find((/** @type {Offer} */ it) => it.span === span);
    return make("button", { onclick: () => offer() && choose(offer(), latestSize, errorId) }, LABELS[span]);
  };
  const showButtons = onChange((/** @type {Offer["span"][]} */ spans) => notice.replaceChildren(text, make("span", { className: "actions" }, ...spans.map(button))));
  return (size) => {
    /** @type {{offers: Offer[], held: object | null}} */
    const { offers, held } = state.field;
    latestSize = size;
    notice.hidden = Boolean(held) || offers.length === 0 || fetchSeconds(size) < LONG_SECONDS;
    if (notice.hidden) return;
    setText(text, `At your speed this takes about ${duration(fetchSeconds(size))}.`);
    const enough = offers.findIndex((offer) => fetchSeconds(size, Infinity, lineSteps(offer)) <= offer.endsIn);
    showButtons(offers.slice(0, enough + 1 || offers.length).map(({ span }) => span));
  };
}

const offerForSaves = fieldOffer(byId("transfers-field"), "transfers-error");

onState((/** @type {any} */ { field: { held }, transfers }) => {
  const saves = transfers.filter((/** @type {any} */ { kind, phase }) => kind === "save" && phase === "running");
  offerForSaves(saves.reduce((/** @type {number} */ sum, /** @type {any} */ { size, done }) => sum + size - done, 0));
  byId("field-held").hidden = !held;
  byId("cancel-field").hidden = !held?.beginsIn;
  if (held?.beginsIn) setText(byId("field-status"), `The faster lane begins in about ${duration(held.beginsIn)}.`);
  else if (held) setText(byId("field-status"), `The faster lane lasts for about ${duration(held.endsIn)} more.`);
});

byId("cancel-field").onclick = () => attempt("field-error", () => call("hold", { span: null }).then(refresh));
