// What earlier saves and publishes have left on the disk, so that nothing stays there unseen.

import { call } from "./api.js";
import { bytes, counted, moment } from "./format.js";
import { arrowKeys } from "./input.js";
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
    left.keys > 0 && `${counted(left.keys, "finished publish has a key that was", "finished publishes have keys that were")} not copied while the client ran.`,
    left.hasUnfinished && "A publish or post was left unfinished.",
    `The latest progress was at ${moment(left.written)}.`,
  ];
  setText(byId("unpublished"), facts.filter(Boolean).join(" "));
  return left;
}

async function forgetPublishing() {
  const left = await loadPublishing();
  if (!left) return;
  const { keys, hasUnfinished } = left;
  const agreed = await ask(
    keys > 0 ? `Forget ${counted(keys, "key")}${hasUnfinished ? " and all unfinished publishing" : ""}?` : "Forget all unfinished publishing?",
    { yes: "Forget it", no: "Keep it" },
    keys > 0 && `This destroys the way to ${counted(keys, "key")}. Without a copy of a key, nobody can get its file. To see a key again, publish the same file, unchanged, which costs nothing.`,
    hasUnfinished && "If a publish that is counted as unfinished had just ended, or is from an older Lanternshelf, its key goes too.",
    "Whatever allowance was used is lost, and publishing the same thing again is paid for in full.",
  );
  if (agreed) await call("forget-publishing", { keys }).finally(loadPublishing);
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
  if (now !== cause) inCard(() => Promise.all([load(), loadPublishing()]));
  cause = now;
});
addEventListener("focus", () => (cause = null));
