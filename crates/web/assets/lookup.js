// The box for keys: finds the keys in a message, and looks one up.

import { call } from "./api.js";
import { arrowKeys, onEnter } from "./input.js";
import { closeItem, focusItem, openItem } from "./item.js";
import { offerToFollow } from "./following.js";
import { joined, t } from "./language.js";
import { showPanel } from "./tabs.js";
import { attempt, button, byId, latest, make, setText } from "./view.js";

/** Enough of a key's end to find it in the message. */
const ENDING_CHARS = 8;

const box = byId("key");
const nextLookUp = latest();
/** The text that is being looked up. */
let pending = null;
/** The text that is being pasted or dropped. */
let arriving = null;

const inTab = (work) => attempt("fetch-error", work);

/** Looks up `text` as if it had been pasted. */
export function lookUpText(text) {
  showPanel("fetch");
  [box.value, pending] = [text, null];
  box.blur();
  return inTab(lookUp);
}

/** If `pasted` holds a key by itself it replaces what the box held. Else it may be a key's second half. */
async function lookUp(pasted) {
  const text = box.value;
  if (text === pending || (text.trim() === "" && (focusItem() || focusKeys()))) return;
  await whileLooking(text, async (signal) => {
    const find = (text) => call("find", { text }, { signal });
    const alone = pasted && pasted !== text && (await find(pasted).catch(() => null));
    if (alone) box.value = pending = pasted;
    // The last file's card would pass for that of a damaged key.
    const refuse = (error) => {
      if (signal.aborted) throw error;
      closeItem();
      offer([], 0);
      throw error;
    };
    const { keys = [], damaged, address } = alone || (await find(text).catch(refuse));
    offer(keys, damaged);
    if (address) offerToFollow(box.value);
    else if (keys.length > 1) closeItem();
    else await open(keys[0], signal);
    box.value = "";
  });
}

async function whileLooking(text, work) {
  const signal = nextLookUp();
  showPending(text);
  try {
    await work(signal);
  } finally {
    if (!signal.aborted) showPending(null);
  }
}

function showPending(text) {
  pending = text;
  setText(byId("looking"), text === null ? "" : t("looking"));
  if (text === null && document.activeElement === byId("stop-looking")) box.focus();
  byId("stop-looking").hidden = text === null;
}

function open(key, signal) {
  return openItem(key, { into: byId("fetch"), signal, onClose: () => box.focus() });
}

function offer(keys, damaged) {
  const row = (key, index) => {
    const look = () => inTab(() => whileLooking(key, (signal) => open(key, signal)));
    const name = make("span", { className: "name" }, t("key-ending-in", { number: index + 1, ending: make("code", {}, key.slice(key.split("?")[0].length - ENDING_CHARS)) }));
    return make("li", {}, name, button(t("look-up"), t("key-number", { number: index + 1 }), look));
  };
  const several = keys.length > 1;
  const damage = keys.length > 0 ? t("more-keys-damaged", { count: damaged }) : t("keys-damaged", { count: damaged });
  setText(byId("keys-found"), joined([several && t("the-message-holds-keys-choose", { count: keys.length }), damaged > 0 && damage]));
  byId("keys").replaceChildren(...(several ? keys.map(row) : []));
  focusKeys();
}

/** Goes to the keys of the last message, if it held several. */
function focusKeys() {
  const first = byId("keys").querySelector("button");
  first?.focus();
  return Boolean(first);
}

arrowKeys(byId("keys"));
onEnter(box, () => inTab(lookUp));
box.onpaste = box.ondrop = (event) => (arriving = (event.clipboardData ?? event.dataTransfer).getData("text/plain"));
box.oninput = ({ inputType }) => {
  if (inputType === "insertFromPaste" || inputType === "insertFromDrop") inTab(() => lookUp(arriving));
  arriving = null;
};
byId("look-up").onclick = () => inTab(lookUp);
byId("stop-looking").onclick = () => {
  nextLookUp();
  showPending(null);
};
