// The box for feeds' addresses.

import { call } from "./api.js";
import { onEnter } from "./input.js";
import { closeItem } from "./item.js";
import { t } from "./language.js";
import { refresh } from "./state.js";
import { showPanel } from "./tabs.js";
import { announce, attempt, byId } from "./view.js";

const box = byId("address");

/** Takes addresses that were pasted somewhere else, and waits for the reader to press Follow. */
export function offerToFollow(text) {
  showPanel("stories");
  closeItem();
  byId("following").open = true;
  // The box would drop the line breaks, and join one address to the next.
  box.value = text.replace(/\s+/g, " ");
  byId("follow").focus();
}

function follow() {
  return attempt("follow-error", async () => {
    const count = await call("follow", { text: box.value });
    box.value = "";
    announce(count === 1 ? t("following-its-stories-will-arrive") : t("following-feeds-their-stories", { count }));
    refresh();
  });
}

onEnter(box, follow);
box.oninput = ({ inputType }) => {
  if (inputType === "insertFromPaste" || inputType === "insertFromDrop") follow();
};
// A new address replaces one that failed.
box.onpaste = ({ clipboardData }) => {
  if (/shelffeed1/i.test(clipboardData.getData("text/plain"))) box.select();
};
byId("follow").onclick = () => box.value.trim() && follow();
