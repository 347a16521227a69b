// Keeping follows and stories past a stop, under a passphrase.

import { call } from "./api.js";
import { Failure } from "./failure.js";
import { bytes } from "./format.js";
import { onEnter } from "./input.js";
import { joined, t } from "./language.js";
import { ask } from "./question.js";
import { onState, refresh, state } from "./state.js";
import { attempt, byId, onChange, setText } from "./view.js";

const MEGABYTE = 1_000_000;
const TITLES = {
  no: t("keep-follows-and-stories-they"),
  locked: t("unlock-your-kept-follows"),
  yes: t("follows-are-kept"),
};
const VERBS = { no: t("keep-them"), locked: t("unlock"), yes: t("change-the-size") };

const size = byId("keep-size");

const inBox = (work) => () => attempt("keeping-error", work);

async function keep() {
  const passphrase = byId("passphrase").value;
  if (state.feeds.kept === "no" && passphrase !== byId("passphrase-again").value) throw new Failure("the-two-passphrases-differ-type");
  const isResized = state.feeds.kept !== "locked" && size.value !== size.defaultValue;
  if (isResized && !size.reportValidity()) return;
  await change({ passphrase, storyBytes: isResized ? size.valueAsNumber * MEGABYTE : null });
}

async function forget() {
  const loss = t("the-feeds-on-this-page");
  if (await ask(t("delete-the-kept-follows"), { yes: t("delete-them"), no: t("keep-them") }, loss)) await change({ passphrase: null });
}

async function change(request) {
  await call("keep", request);
  byId("passphrase").value = byId("passphrase-again").value = "";
  byId("keeping-title").focus();
  refresh();
}

const showKept = onChange((kept) => {
  setText(byId("keeping-title"), TITLES[kept]);
  setText(byId("keep"), VERBS[kept]);
  byId("keeping").open = kept === "locked";
  byId("passphrase-again-field").hidden = kept !== "no";
  byId("keep-size-field").hidden = kept === "locked";
  byId("kept-size").hidden = kept !== "yes";
  byId("forget").hidden = kept === "no";
});

const showSize = onChange(({ bytes: chosen, bytesOnDisk, bytesMax }) => {
  size.value = size.defaultValue = Math.floor(chosen / MEGABYTE);
  size.max = Math.floor(bytesMax / MEGABYTE);
  const lack = bytesOnDisk < chosen - MEGABYTE ? t("the-disk-has-room", { size: bytes(bytesOnDisk) }) : "";
  setText(byId("kept-size"), joined([t("stories-have", { size: bytes(chosen) }), lack, t("changing-that-takes-the-passphrase")]));
});

onState(({ feeds, keptStories }) => {
  showKept(feeds.kept);
  showSize(keptStories);
});
onEnter(size, inBox(keep));
onEnter(byId("passphrase"), inBox(keep));
onEnter(byId("passphrase-again"), inBox(keep));
byId("keep").onclick = inBox(keep);
byId("forget").onclick = inBox(forget);
