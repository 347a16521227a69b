// What earlier saves and publishes have left on the disk, so that nothing stays there unseen.

import { call } from "/api.js";
import { bytes, moment } from "/format.js";
import { arrowKeys } from "/input.js";
import { ask } from "/question.js";
import { onState } from "/state.js";
import { showCard } from "/tabs.js";
import { attempt, button, byId, foreign, keyedRows, make, quiet, setText } from "/view.js";

/** The list can change only when this does, or by a command. */
let cause = null;

const inCard = (work) => attempt("unfinished-error", work);
const showRows = keyedRows(byId("unfinished"), row, () => byId("unfinished-title"));

async function load() {
  const saves = await call("unfinished");
  showCard(byId("unfinished-card"), saves.length > 0);
  showRows(saves);
}

/** A listed transfer says more than the home can, which keeps no names. */
async function loadPublishing(transfers) {
  const isListed = transfers.some(({ kind, phase, resumable }) => resumable || (kind !== "save" && phase !== "done"));
  const since = isListed ? null : await call("unfinished-publishing");
  showCard(byId("unpublished-card"), since !== null);
  if (since !== null) setText(byId("unpublished"), `A publish or post was left unfinished, or its key was not copied. It last got further at ${moment(since)}.`);
}

async function forgetPublishing() {
  const loss = "Whatever allowance it has used is lost, and publishing the same thing again is paid for in full.";
  if (!(await ask("Forget all unfinished publishing?", { yes: "Forget it", no: "Keep it" }, loss))) return;
  await call("forget-publishing");
  await loadPublishing([]);
}

function row({ place, folder, size, modified }) {
  const about = `${bytes(size)} from ${moment(modified)} in ${folder}`;
  const remove = async () => {
    if (!(await ask("Remove this unfinished save?", { yes: "Remove it", no: "Keep it" }, foreign(about)))) return;
    await call("remove-unfinished", place);
    await load();
  };
  const amount = quiet();
  const controls = make("span", { className: "controls" }, amount, button("Remove", about, () => inCard(remove)));
  return {
    element: make("li", {}, foreign(folder, "name"), controls),
    show: ({ size, modified }) => setText(amount, `${bytes(size)} · ${moment(modified)}`),
  };
}

byId("forget-unpublished").onclick = () => attempt("unpublished-error", forgetPublishing);
arrowKeys(byId("unfinished"));
onState(({ saveFolder, transfers }) => {
  // Listing locks each for a moment, which could hide it from a save that is just looking for its pieces.
  if (transfers.some(({ kind, phase, moved }) => kind === "save" && phase === "running" && moved === 0)) return;
  const now = JSON.stringify([saveFolder, transfers.map(({ id, phase, resumable }) => [id, phase, resumable])]);
  if (now !== cause) inCard(() => Promise.all([load(), loadPublishing(transfers)]));
  cause = now;
});
addEventListener("focus", () => (cause = null));
