// A dialog for choosing a file or folder on this computer.

import { call } from "/api.js";
import { attempt, byId, bytes, latest, make, number, setText } from "/view.js";

const dialog = byId("picker");
const nextVisit = latest();
let here = null;
let chosen = null;
let takesFiles = true;

/** Resolves to the chosen place, or to null. */
export function pick(title, { files }) {
  chosen = null;
  takesFiles = files;
  setText(byId("picker-title"), title);
  dialog.showModal();
  visit({ place: here?.place });
  return new Promise((resolve) => (dialog.onclose = () => resolve(chosen)));
}

function choose(place) {
  chosen = place;
  dialog.close();
}

function visit(where, then = show) {
  return attempt("picker-error", async () => {
    const found = await call("browse", where, { signal: nextVisit() });
    if (found.folder) return then(found);
    if (!takesFiles) throw new Error("that is a file. Choose a folder");
    choose(found.place);
  });
}

function show(folder) {
  here = folder;
  const hadFocus = byId("picker-entries").contains(document.activeElement);
  byId("picker-path").value = folder.shown;
  byId("picker-up").disabled = !folder.parent;
  const rows = folder.entries.filter((entry) => entry.folder || takesFiles).map(row);
  if (folder.more > 0) rows.push(make("li", { className: "quiet" }, `And ${number(folder.more)} more. Type a path to reach them.`));
  byId("picker-entries").replaceChildren(...rows);
  if (hadFocus) (byId("picker-entries").querySelector("button") ?? byId("picker-here")).focus();
}

function row({ name, place, folder, size }) {
  const kind = make("span", { className: "quiet" }, folder ? "Folder" : bytes(size ?? 0));
  return make("li", {}, make("button", { onclick: () => visit({ place }) }, make("bdi", {}, name), kind));
}

/** What the path box means. Left as it was, it means the folder shown, whose name may not be text. */
function typed() {
  const text = byId("picker-path").value;
  return { place: here?.place, typed: text === here?.shown ? "" : text };
}

byId("picker-go").onclick = () => visit(typed());
byId("picker-path").onkeydown = (event) => {
  if (event.key !== "Enter") return;
  event.preventDefault();
  visit(typed());
};
byId("picker-up").onclick = () => visit({ place: here?.parent });
byId("picker-here").onclick = () => visit(typed(), (folder) => choose(folder.place));
byId("picker-cancel").onclick = () => dialog.close();
