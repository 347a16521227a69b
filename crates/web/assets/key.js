// A key or a feed's address, as text to copy and as a QR code.

import { call } from "./api.js";
import { t } from "./language.js";
import { assign } from "./phrases.js";
import { copyText, make, relabel } from "./view.js";

const SVG = "http://www.w3.org/2000/svg";
const QR_MARGIN = 4;
const WORDS = {
  key: { copy: t("copy-the-key"), qr: t("the-key-as-a-qr") },
  address: { copy: t("copy-the-address"), qr: t("the-address-as-a-qr") },
};

/** Puts the last button that said "Copied" back. Only one thing can be on the clipboard. */
let uncopy = () => {};

/** A button that copies the text of the element `code`. */
function copyButton(code, label, about) {
  const copy = relabel(make("button", { className: "primary" }), label, about);
  copy.onclick = async () => {
    getSelection().selectAllChildren(code);
    const isCopied = await copyText(code.textContent);
    if (isCopied) code.dispatchEvent(new Event("copied", { bubbles: true }));
    uncopy();
    uncopy = () => relabel(copy, label, about);
    relabel(copy, isCopied ? t("copied") : t("press-ctrl-c-to-copy"), about);
  };
  return copy;
}

/** `what` is "key" or "address", and `about` says whose it is. The box fires "copied" when all of it is. */
export function keyBox(key, about, what, advice, ...buttons) {
  const code = make("code", {}, key);
  code.oncopy = () => String(getSelection()).includes(key) && code.dispatchEvent(new Event("copied", { bubbles: true }));
  const actions = make("p", { className: "actions" }, copyButton(code, WORDS[what].copy, t("of-name", { name: about })), ...buttons);
  const box = make("div", { className: "key" }, make("div", {}, code, make("p", { className: "quiet" }, advice), actions));
  // The key is on the page by now, so nothing is lost if the client has gone.
  call("qr", { text: key }).then((modules) => box.append(qrCode(modules, what)), () => {});
  return box;
}

function qrCode(modules, what) {
  const [image, path] = ["svg", "path"].map((tag) => document.createElementNS(SVG, tag));
  const side = modules.length + 2 * QR_MARGIN;
  image.setAttribute("viewBox", `${-QR_MARGIN} ${-QR_MARGIN} ${side} ${side}`);
  assign(image, { role: "img", ariaLabel: WORDS[what].qr });
  path.setAttribute("d", modules.flatMap((row, y) => row.map((dark, x) => (dark ? `M${x} ${y}h1v1h-1z` : ""))).join(""));
  image.append(path);
  return image;
}
