// Keeping follows past a stop, under a passphrase.

import { call } from "/api.js";
import { onEnter } from "/input.js";
import { ask } from "/question.js";
import { onState, refresh, state } from "/state.js";
import { attempt, byId, onChange, setText } from "/view.js";

const TITLES = {
  no: "Follows are forgotten when the client stops",
  locked: "Unlock the follows that you kept",
  yes: "Follows are kept under your passphrase",
};

const inBox = (work) => () => attempt("keeping-error", work);

async function keep() {
  const passphrase = byId("passphrase").value;
  if (state.feeds.kept === "no" && passphrase !== byId("passphrase-again").value) throw new Error("the two passphrases differ. Type them again");
  await change({ passphrase });
}

async function forget() {
  const loss = "The feeds on this page stay until the client stops. Any that are still locked are gone for good.";
  if (await ask("Delete the kept follows?", { yes: "Delete them", no: "Keep them" }, loss)) await change({ passphrase: null });
}

async function change(request) {
  await call("keep", request);
  byId("passphrase").value = byId("passphrase-again").value = "";
  byId("keeping-title").focus();
  refresh();
}

const showKept = onChange((kept) => {
  setText(byId("keeping-title"), TITLES[kept]);
  setText(byId("keep"), kept === "locked" ? "Unlock" : "Keep my follows");
  byId("keeping").open = kept === "locked";
  byId("passphrase-field").hidden = byId("keep").hidden = kept === "yes";
  byId("passphrase-again-field").hidden = kept !== "no";
  byId("forget").hidden = kept === "no";
});

onState(({ feeds }) => showKept(feeds.kept));
onEnter(byId("passphrase"), inBox(keep));
onEnter(byId("passphrase-again"), inBox(keep));
byId("keep").onclick = inBox(keep);
byId("forget").onclick = inBox(forget);
