// What earlier saves and publishes have left on the disk, so that nothing stays there unseen.

import { call } from "./api.js";
import { bytes, moment } from "./format.js";
import { arrowKeys } from "./input.js";
import { joined, t } from "./language.js";
import { ask } from "./question.js";
import { onState } from "./state.js";
import { showCard } from "./tabs.js";
import { attempt, button, byId, foreign, keyedRows, make, quiet, setText } from "./view.js";

/** The list can change only when this does, or by a command. */
let cause = null;

const inCard = (work) => attempt("unfinished-error", work);
const showRows = keyedRows(byId("unfinished"), row, () => byId("unfinished-title"));

async function load() {
  const saves = await call("unfinished");
  showCard(byId("unfinished-card"), saves.length > 0);
  showRows(saves);
}

/** Leaves out what a listed transfer stands for, which says more than the home can. */
async function loadPublishing() {
  const left = await call("unfinished-publishing");
  showCard(byId("unpublished-card"), left !== null);
  if (!left) return null;
  const facts = [
    left.keys > 0 && t("keys-not-copied", { count: left.keys }),
    left.hasUnfinished && t("a-publish-or-post-was"),
    t("the-latest-progress-was-at", { date: moment(left.written) }),
  ];
  setText(byId("unpublished"), joined(facts));
  return left;
}

async function forgetPublishing() {
  const left = await loadPublishing();
  if (!left) return;
  const { keys, hasUnfinished } = left;
  const agreed = await ask(
    keys === 0 ? t("forget-all-unfinished-publishing") : hasUnfinished ? t("forget-keys-and-unfinished", { count: keys }) : t("forget-keys", { count: keys }),
    { yes: t("forget-it"), no: t("keep-it") },
    keys > 0 && t("this-destroys-the-way", { count: keys }),
    hasUnfinished && t("its-key-goes-too"),
    t("whatever-allowance-was-used"),
  );
  if (agreed) await call("forget-publishing", { keys }).finally(loadPublishing);
}

function row({ place, folder, size, modified }) {
  const about = t("unfinished-about", { size: bytes(size), date: moment(modified), folder });
  const remove = async () => {
    if (!(await ask(t("remove-this-unfinished-save"), { yes: t("remove-it"), no: t("keep-it") }, foreign(about)))) return;
    await call("remove-unfinished", place);
    await load();
  };
  const amount = quiet();
  const controls = make("span", { className: "controls" }, amount, button(t("remove"), about, () => inCard(remove)));
  return {
    element: make("li", {}, foreign(folder, "name"), controls),
    show: ({ size, modified }) => setText(amount, joined([bytes(size), moment(modified)], t("between-facts"))),
  };
}

byId("forget-unpublished").onclick = () => attempt("unpublished-error", forgetPublishing);
arrowKeys(byId("unfinished"));
onState(({ saveFolder, transfers }) => {
  // Listing locks each for a moment, which could hide it from a save that is just looking for its pieces.
  if (transfers.some(({ kind, phase, moved }) => kind === "save" && phase === "running" && moved === 0)) return;
  const now = JSON.stringify([saveFolder, transfers.map(({ id, phase, resumable }) => [id, phase, resumable])]);
  if (now !== cause) inCard(() => Promise.all([load(), loadPublishing()]));
  cause = now;
});
addEventListener("focus", () => (cause = null));
