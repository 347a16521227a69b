// Shows a fetched file in the page, in a way that lets it run nothing and contact nobody.

import { Locked, call, openFile } from "./api.js";
import { whileArriving } from "./arriving.js";
import { Refused, showArticle } from "./article.js";
import { isCutShort } from "./cut-short.js";
import { documentReader } from "./documents.js";
import { explain, t } from "./language.js";
import { copyLink } from "./links.js";
import { pdfReader } from "./pdf.js";
import { explainFailure, play } from "./player.js";
import { bringUp, button, byId, foreign, latest, make, relabel, setText } from "./view.js";
import { onKeys, zoomer } from "./zoom.js";

const CUT_PICTURE = t("this-file-does-not-end");

const viewer = byId("viewer");
const nextViewing = latest();

/** Returns the signal for whatever is shown next. */
export function closeViewer() {
  // Without this a removed picture goes on loading, and keeps the lane busy.
  for (const image of viewer.querySelectorAll("img")) {
    image.onerror = null;
    image.removeAttribute("src");
  }
  viewer.replaceChildren();
  viewer.hidden = true;
  return nextViewing();
}

/** `actions` has `save(file)` and `hide()`, and what links and attachments can do. */
export async function view(file, actions) {
  const signal = closeViewer();
  const note = make("p", { className: "quiet", role: "status" }, t("loading"));
  const leave = button(t("cancel"), file.name, actions.hide);
  // The publication has buttons of its own.
  const own = file.entry === undefined ? [] : [button(t("save"), file.name, () => actions.save(file)), button(t("copy-link"), t("to-name", { name: file.name }), () => copyLink(file))];
  const bar = make("p", { className: "actions" }, foreign(file.name, "name"), make("span", { className: "controls" }, ...own, leave));
  viewer.append(bar, note);
  viewer.hidden = false;
  viewer.focus();
  try {
    if (file.size === null) file = { ...file, ...(await call("locate", { item: file.item, entry: file.entry }, { signal })).file };
    if (file.viewer === "article") await articleReader(file, { note, bar }, actions, signal);
    else if (file.viewer === "video" || file.viewer === "audio") await play(file, note, signal);
    else note.after(await ({ image: picture, pdf: pdfReader }[file.viewer] ?? documentReader)(file, note, signal, actions));
  } catch (error) {
    if (signal.aborted || error instanceof Locked) return;
    note.className = "error";
    setText(note, error instanceof TypeError ? t("fetch-failed-try-again") : explain(error));
  }
  relabel(leave, t("hide"), file.name);
  // On a phone, the publication's own card fills the first screen.
  const isLarge = own.length > 0 || ["video", "audio", "pdf"].includes(file.viewer);
  if (isLarge && file.viewer !== "article" && document.activeElement === viewer) bringUp(viewer);
}

/** One that is past a limit is offered as its source, which is shown only in part. */
async function articleReader(file, { note, bar }, actions, signal) {
  const source = button(t("show-the-source"), t("of-name", { name: file.name }), () => actions.show({ ...file, viewer: "text" }));
  try {
    await whileArriving(file, note, showArticle({ item: file.item }, file, note, actions, signal));
    // The article's title comes first.
    viewer.append(bar);
    const { top } = viewer.getBoundingClientRect();
    // Who posted it, and any correction, stay in view above it.
    if (document.activeElement === viewer && (top < 0 || top > innerHeight * 0.6)) byId("item-name").scrollIntoView();
  } catch (error) {
    if (!(error instanceof Refused)) throw error;
    note.className = "notice";
    setText(note, explain(error));
  }
  bar.lastChild.lastChild.before(source);
}

async function picture(file, note, signal) {
  const { address, read } = await openFile(file, note, signal);
  const element = make("img", { alt: file.name });
  const shown = zoomable(element, signal);
  element.onload = () => {
    setText(note, "");
    const warn = () => setText(Object.assign(note, { className: "notice" }), CUT_PICTURE);
    isCutShort(read, file.size).then((isCut) => isCut && warn(), () => {});
  };
  element.onerror = () => {
    shown.remove();
    explainFailure(note, read);
  };
  element.src = address;
  return shown;
}

function zoomable(photo, closed) {
  const zoom = zoomer(photo, { label: t("the-picture"), fullWidth: () => photo.naturalWidth });
  photo.addEventListener("load", zoom.show);
  photo.onclick = zoom.toggle;
  onKeys(viewer, zoom.keys, closed);
  return make("div", {}, make("div", { className: "tools" }, zoom.controls), zoom.frame);
}
