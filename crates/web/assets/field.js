// @ts-check
// Offers the faster `field` lane for a file that would take long, and shows when that is held.

import { call } from "./api.js";
import { bytes, duration } from "./format.js";
import { t } from "./language.js";
import { ask } from "./question.js";
import { onState, refresh, state } from "./state.js";
import { attempt, byId, make, onChange, setText } from "./view.js";
import { bytesToCome, fetchSeconds, lineSteps } from "./waits.js";

/** @typedef {{span: "hour" | "four-hours", costBytes: number, beginsIn: number, endsIn: number}} Offer */
/** @typedef {{says: import("./language.js").Phrase, begin?: () => unknown}} Sequel What happens to a file that is not being fetched yet. */

/** A hold lasts at least an hour, and may begin only in ten minutes. */
const LONG_SECONDS = 30 * 60;
const LABELS = { hour: t("go-faster-for-one-hour"), "four-hours": t("go-faster-for-four-hours") };
const QUESTIONS = { hour: t("ask-faster-for-one-hour"), "four-hours": t("ask-faster-for-four-hours") };
const SEEN = t("faster-lane-is-seen");
const NO_END = t("it-does-not-stop-when");

/** @type {(offer: Offer, size: number, errorId: string, sequel?: Sequel) => Promise<void>} */
async function choose(offer, size, errorId, sequel) {
  const wait = t("this-would-then-take-about", { time: duration(fetchSeconds(size, lineSteps(offer))), wait: duration(offer.beginsIn) });
  const cost = t("it-uses-of-data-whether", { size: bytes(offer.costBytes) });
  if (!(await ask(QUESTIONS[offer.span], { yes: t("go-faster"), no: t("not-now") }, wait, sequel?.says, cost, SEEN, NO_END))) return;
  await attempt(errorId, () => call("hold", { span: offer.span }).then(() => sequel?.begin?.()));
  refresh();
}

/**
 * Gives a function that fills `notice` for a fetch of so many bytes. Four hours are offered only if one is too few.
 * @type {(notice: HTMLElement, errorId: string, sequel?: () => Sequel) => (size: number) => void}
 */
export function fieldOffer(notice, errorId, sequel) {
  let latestSize = 0;
  const text = make("span");
  /** @param {Offer["span"]} span */
  const button = (span) => {
    const offer = () => state.field.offers.find((/** @type {Offer} */ it) => it.span === span);
    return make("button", { onclick: () => offer() && choose(offer(), latestSize, errorId, sequel?.()) }, LABELS[span]);
  };
  const showButtons = onChange((/** @type {Offer["span"][]} */ spans) => notice.replaceChildren(text, make("span", { className: "actions" }, ...spans.map(button))));
  return (size) => {
    /** @type {{offers: Offer[], held: object | null}} */
    const { offers, held } = state.field;
    latestSize = size;
    notice.hidden = Boolean(held) || offers.length === 0 || fetchSeconds(size) < LONG_SECONDS;
    if (notice.hidden) return;
    setText(text, t("at-your-speed-this-takes", { time: duration(fetchSeconds(size)) }));
    const enough = offers.findIndex((offer) => fetchSeconds(size, lineSteps(offer)) <= offer.endsIn);
    showButtons(offers.slice(0, enough + 1 || offers.length).map(({ span }) => span));
  };
}

/** For a question before anything that stops the client. */
export const holdWarning = () => Boolean(state?.field.held) && t("this-ends-the-faster-lane");

const offerForSaves = fieldOffer(byId("transfers-field"), "transfers-error");

onState((/** @type {any} */ { field: { held }, transfers }) => {
  const saves = transfers.filter((/** @type {any} */ { kind, phase }) => kind === "save" && phase === "running");
  offerForSaves(saves.reduce((/** @type {number} */ sum, /** @type {any} */ save) => sum + bytesToCome(save), 0));
  byId("field-held").hidden = byId("hold-cost").hidden = !held;
  if (held) setText(byId("hold-cost"), t("the-faster-lane-uses", { size: bytes(held.costBytes) }));
  byId("cancel-field").hidden = !held?.beginsIn;
  if (held?.beginsIn) setText(byId("field-status"), t("the-faster-lane-begins", { time: duration(held.beginsIn) }));
  else if (held) setText(byId("field-status"), t("the-faster-lane-lasts", { time: duration(held.endsIn) }));
});

byId("cancel-field").onclick = () => attempt("field-error", () => call("hold", { span: null }).then(refresh));
