// A dialog for choosing a file or folder on this computer.

import { call } from "./api.js";
import { Failure } from "./failure.js";
import { bytes } from "./format.js";
import { arrowKeys, onEnter } from "./input.js";
import { t } from "./language.js";
import { refresh } from "./state.js";
import { attempt, byId, foreign, latest, make, quiet, setText } from "./view.js";

const dialog = byId("picker");
const nextVisit = latest();
let here = null;
let chosen = null;
let takes = {};

/** Resolves to the chosen `{ place, shown }`, or to null. `kinds` says whether `files` and `folders` will do. */
export function pick(title, kinds) {
  chosen = null;
  takes = kinds;
  setText(byId("picker-title"), title);
  byId("picker-here").hidden = !takes.folders;
  byId("picker-path").value = "";
  byId("picker-entries").replaceChildren();
  dialog.showModal();
  // The folder may have gone since it was last shown.
  visit({ place: here?.place }).then(() => byId("picker-error").textContent && visit({}));
  return new Promise((resolve) => {
    dialog.onclose = () => {
      nextVisit();
      resolve(chosen);
    };
  });
}

/** Asks where to save from now on. Resolves to whether a folder was chosen. */
export async function pickSaveFolder() {
  const folder = await pick(t("save-files-in"), { folders: true });
  if (folder) await call("save-in", folder.place);
  refresh();
  return Boolean(folder);
}

function choose({ place, shown }) {
  chosen = { place, shown };
  dialog.close();
}

function visit(where, then = show) {
  return attempt("picker-error", async () => {
    const found = await call("browse", where, { signal: nextVisit() });
    if (found.folder) return then(found);
    if (!takes.files) throw new Failure("that-is-a-file-choose");
    choose(found);
  });
}

function show(folder) {
  here = folder;
  const list = byId("picker-entries");
  const hadFocus = list.contains(document.activeElement);
  byId("picker-path").value = folder.shown;
  // A disabled button would drop the focus.
  byId("picker-up").ariaDisabled = String(!folder.parent);
  const rows = folder.entries.filter((entry) => entry.folder || takes.files).map(row);
  if (folder.more > 0) rows.push(make("li", { className: "quiet" }, t("and-more-type-a-path", { more: folder.more })));
  list.replaceChildren(...rows);
  list.scrollTop = 0;
  if (hadFocus) (list.querySelector("button") ?? byId("picker-up")).focus();
}

function row({ name, place, folder, size }) {
  return make("li", {}, make("button", { onclick: () => visit({ place }) }, foreign(name), quiet(folder ? t("folder") : bytes(size ?? 0))));
}

/** What the path box means. Left as it was, it means the folder shown, whose name may not be text. */
function typed() {
  const text = byId("picker-path").value;
  return { place: here?.place, typed: text === here?.shown ? "" : text };
}

arrowKeys(byId("picker-entries"));
onEnter(byId("picker-path"), () => visit(typed()));
byId("picker-go").onclick = () => visit(typed());
byId("picker-up").onclick = () => here?.parent && visit({ place: here.parent });
byId("picker-here").onclick = () => visit(typed(), choose);
byId("picker-cancel").onclick = () => dialog.close();
