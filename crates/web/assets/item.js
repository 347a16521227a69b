// The publication that is open: its facts, and the ways to save or view it.

import { call } from "/api.js";
import { bytes, duration } from "/format.js";
import { clearListing, showListing } from "/listing.js";
import { pickSaveFolder } from "/picker.js";
import { onState, refresh, state } from "/state.js";
import { announce, attempt, byId, setText } from "/view.js";
import { VERBS, closeViewer, view } from "/viewer.js";

/** What a fetch takes beyond its size over the lane's rate. */
const ADDED_SECONDS = 0.5;

/** The client's description, and who to tell when the user closes it. */
let item = null;

const inItem = (work) => attempt("item-error", work);

/** Fetches the head of `key`'s publication, and shows it at the end of the element `into`. */
export async function openItem(key, { into, signal, onClose }) {
  closeItem();
  const found = await call("open", { key }, { signal });
  closeItem();
  item = { ...found, onClose };
  setText(byId("item-name"), item.name || "Untitled");
  setText(byId("item-size"), bytes(item.size));
  setText(byId("item-wait"), `about ${duration(item.size / state.lane.rate + ADDED_SECONDS)}`);
  setText(byId("save"), item.folder ? "Save the whole folder" : "Save");
  setText(byId("view"), VERBS[item.viewer] ?? "");
  byId("view").hidden = !item.viewer;
  byId("download").hidden = item.folder;
  byId("download").href = `/file/${item.item}?download=true`;
  into.append(byId("item"));
  byId("item").hidden = false;
  focusItem();
  if (item.folder) showListing(item.item, { save: (file) => inItem(() => save(file)), view: (file) => inItem(() => view(file)) });
  // Its first page costs a few seconds of the lane, and is what the reader came for.
  if (item.viewer === "pdf") inItem(() => view(item));
}

/** False if nothing is open. */
export function focusItem() {
  byId("item-name").focus({ preventScroll: true });
  return document.activeElement === byId("item-name");
}

export function closeItem() {
  if (!item) return;
  call("close", { item: item.item }, { keepalive: true }).catch(() => {});
  item = null;
  closeViewer();
  clearListing();
  setText(byId("item-error"), "");
  byId("item").hidden = true;
}

async function save({ item, entry, name }) {
  await call("save", { item, entry });
  announce(`Saving ${name}. See Transfers, below.`);
  refresh();
}

onState(({ saveFolder }) => setText(byId("save-folder"), saveFolder));
byId("save").onclick = () => inItem(() => save(item));
byId("view").onclick = () => inItem(() => view(item));
byId("save-in").onclick = () => inItem(pickSaveFolder);
byId("close").onclick = () => {
  const { onClose } = item;
  closeItem();
  onClose();
};
addEventListener("pagehide", () => byId("item") && closeItem());
