// The box for bridges' lines.

import { call } from "./api.js";
import { t } from "./language.js";
import { ask } from "./question.js";
import { onState } from "./state.js";
import { attempt, byId, onChange, setText } from "./view.js";

const DIRECT = t("whoever-watches-your-connection-will-see");

const box = byId("bridge-lines");

async function change(text) {
  setText(byId("bridges-saved"), "");
  byId("bridges-later").hidden = true;
  const count = await call("bridges", { text });
  box.value = "";
  setText(byId("bridges-saved"), count > 0 ? t("bridges-set", { count }) : t("no-bridge-is-set"));
  byId("bridges-later").hidden = false;
  if (count === 0) box.focus();
  byId("no-bridges").hidden = count === 0;
}

/** Lines that are still in the box, even damaged ones, show that the reader wants no direct connection. */
export const usePastedBridges = () => box.value.trim() && change(box.value);

const showUse = onChange((bridged) => (byId("bridged").hidden = byId("no-bridges").hidden = !bridged));

onState(({ bridged }) => showUse(bridged));
// An empty box must not pass for the wish to do without.
byId("use-bridges").onclick = () => attempt("bridges-error", () => change(box.value || " "));
byId("no-bridges").onclick = () =>
  attempt("bridges-error", async () => (await ask(t("connect-without-bridges"), { yes: t("connect-directly"), no: t("keep-the-bridges") }, DIRECT)) && change(""));
