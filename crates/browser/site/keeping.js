// @ts-check
// The box in which a reader has follows and unfinished saves kept under a passphrase. keeper.js does the keeping.

import { call } from "../../web/assets/api.js";
import { Failure } from "../../web/assets/failure.js";
import { onEnter } from "../../web/assets/input.js";
import { t } from "../../web/assets/language.js";
import { ask } from "../../web/assets/question.js";
import { onState, refresh, state } from "../../web/assets/state.js";
import { announce, attempt, byId, onChange, setText } from "../../web/assets/view.js";
import { stretch } from "../js/launch.js";
import { waitForCrowd } from "./holding.js";

/** @type {Record<string, import("../../web/assets/language.js").Phrase>} */
const TITLES = {
  no: t("keep-follows-and-unfinished-saves"),
  locked: t("unlock-your-follows-and-unfinished"),
  yes: t("vault-is-kept"),
};

const box = /** @type {HTMLDetailsElement} */ (byId("vault"));
const passphrase = /** @type {HTMLInputElement} */ (byId("vault-passphrase"));
const again = /** @type {HTMLInputElement} */ (byId("vault-again"));
const submit = /** @type {HTMLButtonElement} */ (byId("vault-keep"));

let isWaitingForCrowd = false;

/** Only a passphrase that `isNew`, and so was typed twice, can make a vault. @param {string} text */
export async function unlock(text, isNew = false) {
  const salt = await call("vault-salt");
  await call("unlock", { salt, key: await stretch(text, salt), isNew });
  refresh();
}

async function keep() {
  if (submit.disabled) return;
  const isNew = state.feeds.kept === "no";
  if (isNew && passphrase.value !== again.value) throw new Failure("the-two-passphrases-differ-type");
  submit.disabled = true;
  await unlock(passphrase.value, isNew).finally(() => (submit.disabled = false));
  passphrase.value = again.value = "";
  announce(isNew ? t("vault-is-made") : t("vault-is-unlocked"));
}

async function forget() {
  const loss = t("what-is-on-this-page");
  if (!(await ask(t("delete-the-kept-follows-and-saves"), { yes: t("delete-them"), no: t("keep-them") }, loss))) return;
  await call("forget-kept");
  refresh();
}

/** A request that follows a start at once points to whoever has just started. */
async function resumeHeldSaves() {
  isWaitingForCrowd = true;
  await waitForCrowd(() => true, () => {});
  isWaitingForCrowd = false;
  await call("resume-held");
  refresh();
}

const showKept = onChange((/** @type {string} */ kept) => {
  setText(byId("vault-title"), TITLES[kept]);
  setText(submit, kept === "locked" ? t("unlock") : t("keep-them"));
  box.dataset.kept = kept;
  box.open = kept === "locked";
  // Whoever comes back must see it first. For anyone else it would push the file off a phone's screen.
  byId(kept === "locked" ? "warnings" : "transfers-card").after(box);
  byId("saves-unkept").hidden = kept === "yes";
  byId("saves-kept").hidden = kept !== "yes";
});

onState((/** @type {any} */ { feeds, transfers, areFollowsUnstored }) => {
  showKept(feeds.kept);
  const isUnkept = (/** @type {any} */ save) => feeds.kept === "yes" && save.phase !== "done" && !save.isKept;
  byId("vault-full").hidden = !areFollowsUnstored && !transfers.some(isUnkept);
  if (!isWaitingForCrowd && transfers.some((/** @type {any} */ { phase }) => phase === "held")) resumeHeldSaves().catch(() => {});
});

/** @param {() => Promise<void>} work */
const inBox = (work) => () => attempt("vault-error", work);
onEnter(passphrase, inBox(keep));
onEnter(again, inBox(keep));
submit.onclick = inBox(keep);
byId("vault-forget").onclick = inBox(forget);
for (const id of ["keep-saves", "keep-follows"]) {
  byId(id).onclick = () => {
    box.open = true;
    (state.feeds.kept === "yes" ? byId("vault-title") : passphrase).focus();
  };
}
