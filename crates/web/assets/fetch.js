// The "Get a file" tab: look a key up, then save, view or list what it names.

import { call, reasonOf, refresh } from "/api.js";
import { pick } from "/picker.js";
import { announce, attempt, button, byId, bytes, counted, duration, latest, make, number, setText } from "/view.js";

const TEXT_BYTES_MAX = 256 * 1024;
/** What a fetch takes beyond its size over the lane's rate. */
const ADDED_SECONDS = 0.5;
/** MP4 and QuickTime, Matroska, Ogg, FLAC, WAV and MP3. */
const MEDIA_START = /^(....(ftyp|moov|mdat|wide|free)|\x1aE\xdf\xa3|OggS|fLaC|RIFF|ID3|\xff[\xe0-\xfd])/s;
/** A shorter list needs no search. */
const SEARCH_FILES_MIN = 10;
const VERBS = { video: "Play", audio: "Play", image: "View", text: "Read" };

const nextLookUp = latest();
const nextListing = latest();
const nextViewing = latest();
let lane;
let item = null;

export function followLane(current) {
  lane = current;
}

const inTab = (work) => attempt("fetch-error", work);
const addressOf = ({ entry }) => `/file/${item.item}${entry === undefined ? "" : `?entry=${entry}`}`;

async function lookUp() {
  const signal = nextLookUp();
  close();
  setText(byId("looking"), "Looking…");
  try {
    item = await call("open", { text: byId("key").value }, { signal });
  } finally {
    if (!signal.aborted) setText(byId("looking"), "");
  }
  byId("key").value = "";
  setText(byId("item-name"), item.name || "Untitled");
  setText(byId("item-size"), bytes(item.size));
  setText(byId("item-wait"), `about ${duration(item.size / lane.rate + ADDED_SECONDS)}`);
  setText(byId("save"), item.folder ? "Save the whole folder" : "Save");
  setText(byId("view"), VERBS[item.viewer] ?? "");
  byId("view").hidden = !item.viewer;
  byId("download").hidden = item.folder;
  byId("download").href = addressOf(item);
  byId("listing").hidden = !item.folder;
  byId("item").hidden = false;
  byId("item-name").focus();
  if (item.folder) {
    setText(byId("matches"), "Fetching the list of files…");
    await list(0);
  }
}

function close() {
  if (item) call("close", { item: item.item }, { keepalive: true }).catch(() => {});
  item = null;
  nextListing();
  closeViewer();
  byId("item").hidden = byId("more").hidden = byId("search").hidden = true;
  byId("files").replaceChildren();
  byId("filter").value = "";
}

async function list(skip) {
  const search = { item: item.item, filter: byId("filter").value, skip };
  const { files, matches } = await call("files", search, { signal: nextListing() });
  const rows = files.map((file) =>
    make(
      "li",
      {},
      make("bdi", { className: "name" }, file.name),
      make("span", { className: "quiet" }, bytes(file.size)),
      file.viewer && button(VERBS[file.viewer], file.name, () => inTab(() => view(file))),
      button("Save", file.name, () => inTab(() => save(file))),
    ),
  );
  if (skip === 0) byId("files").replaceChildren();
  byId("files").append(...rows);
  if (skip > 0) rows[0]?.querySelector("button").focus();
  const shown = skip + files.length;
  if (matches >= SEARCH_FILES_MIN) byId("search").hidden = false;
  byId("more").hidden = shown >= matches;
  setText(byId("matches"), counted(matches, "file") + (shown < matches ? `, showing ${number(shown)}` : ""));
}

async function save(file) {
  await call("save", { item: item.item, entry: file.entry });
  announce(`Saving ${file.name}`);
  refresh();
}

function closeViewer() {
  // Without this a removed player goes on loading, and keeps the lane busy.
  for (const media of byId("viewer").querySelectorAll("video, audio, img")) {
    media.onerror = null;
    media.removeAttribute("src");
    media.load?.();
  }
  byId("viewer").replaceChildren();
  byId("viewer").hidden = true;
  return nextViewing();
}

async function view(file) {
  const signal = closeViewer();
  const note = make("p", { className: "quiet", role: "status" }, "Loading…");
  const title = make("p", { className: "actions" }, make("bdi", {}, file.name), button("Hide", file.name, closeViewer));
  byId("viewer").append(title, note);
  byId("viewer").hidden = false;
  byId("viewer").focus();
  try {
    note.before(await (file.viewer === "text" ? reader : player)(file, note, signal));
  } catch (error) {
    if (!signal.aborted) closeViewer();
    throw error instanceof TypeError ? new Error("the fetch failed part of the way. Try again") : error;
  }
}

async function player(file, note, signal) {
  // A player obeys a playlist whatever its name, and would ask for the addresses in it.
  if (file.viewer !== "image" && !MEDIA_START.test(String.fromCharCode(...(await startOf(file, 8, signal))))) {
    throw new Error("this cannot be shown here: it is not the kind of file that its name says");
  }
  const element = file.viewer === "image" ? make("img", { alt: file.name }) : make(file.viewer, { controls: true, autoplay: true });
  element.onload = element.onloadedmetadata = () => setText(note, "");
  element.onerror = () => {
    element.remove();
    note.className = "error";
    setText(note, "This cannot be shown here: the fetch failed, or the browser does not know the format. Try Save.");
  };
  element.src = addressOf(file);
  return element;
}

async function reader(file, note, signal) {
  const content = await startOf(file, TEXT_BYTES_MAX, signal);
  const marked = { "255,254": "utf-16le", "254,255": "utf-16be" }[content.subarray(0, 2).join()];
  setText(note, file.size > TEXT_BYTES_MAX ? "This is only the start. Save the file to read it all." : "");
  return make("pre", { tabIndex: 0 }, new TextDecoder(marked ?? "utf-8").decode(content));
}

async function startOf(file, length, signal) {
  const response = await fetch(addressOf(file), { headers: { Range: `bytes=0-${length - 1}` }, signal });
  if (!response.ok) throw new Error(await reasonOf(response));
  return new Uint8Array(await response.arrayBuffer());
}

byId("look-up").onclick = () => inTab(lookUp);
byId("key").oninput = ({ inputType }) => {
  if (inputType === "insertFromPaste" || inputType === "insertFromDrop") inTab(lookUp);
};
byId("key").onkeydown = (event) => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  inTab(lookUp);
};
byId("save").onclick = () => inTab(() => save(item));
byId("view").onclick = () => inTab(() => view(item));
byId("close").onclick = () => {
  close();
  byId("key").focus();
};
byId("filter").oninput = () => inTab(() => list(0));
byId("more").onclick = () => inTab(() => list(byId("files").children.length));
byId("save-in").onclick = () =>
  inTab(async () => {
    const place = await pick("Save files in", { files: false });
    if (place) await call("save-in", place);
    refresh();
  });
addEventListener("pagehide", () => item && close());
