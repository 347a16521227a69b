// What is left of a reporter's pass. A pass with no allowance shows nothing.

import { call } from "./api.js";
import { sentence } from "./format.js";
import { ask } from "./question.js";
import { onState, refresh } from "./state.js";
import { announce, attempt, byId, setText } from "./view.js";

/** Asks about tokens that would stand out, if there is such a `caution`. Says whether to go on. */
export const acceptsCaution = (caution) =>
  !caution || ask("This allowance would stand out", { yes: "Spend it anyway", no: "Wait" }, sentence(caution));

async function checkForRaise() {
  announce("Asking the stewards…");
  await call("refresh-allowance");
  announce("The allowance shown is the latest that the client has heard of.");
  refresh();
}

onState(({ allowance }) => {
  byId("allowance").hidden = !allowance;
  if (!allowance) return;
  for (const line of document.querySelectorAll(".allowance")) setText(line, `Your allowance: ${allowance.text}.`);
});
byId("check-allowance").onclick = () => attempt("publish-error", checkForRaise);
