// What is left of a reporter's pass. A pass with no allowance shows nothing.

import { call } from "./api.js";
import { phraseOf, t } from "./language.js";
import { ask } from "./question.js";
import { onState, refresh } from "./state.js";
import { announce, attempt, byId, setText } from "./view.js";

/** Asks about tokens that would stand out, if there is such a `caution`. Says whether to go on. */
export const acceptsCaution = (caution) =>
  !caution || ask(t("this-allowance-would-stand-out"), { yes: t("spend-it-anyway"), no: t("wait") }, phraseOf(caution));

async function checkForRaise() {
  announce(t("asking-the-stewards"));
  await call("refresh-allowance");
  announce(t("the-allowance-shown"));
  refresh();
}

onState(({ allowance }) => {
  byId("allowance").hidden = !allowance;
  if (!allowance) return;
  for (const line of document.querySelectorAll(".allowance")) setText(line, t("your-allowance", { text: phraseOf(allowance.notice) }));
});
byId("check-allowance").onclick = () => attempt("publish-error", checkForRaise);
