// A key or a feed's address, as text to copy and as a QR code.

import { call } from "./api.js";
import { copyText, make, relabel } from "./view.js";

const SVG = "http://www.w3.org/2000/svg";
const QR_MARGIN = 4;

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
    relabel(copy, isCopied ? "Copied" : "Press Ctrl+C to copy", about);
  };
  return copy;
}

/** `what` is "key" or "address", and `about` says whose it is. The box fires "copied" when all of it is. */
export function keyBox(key, about, what, advice, ...buttons) {
  const code = make("code", {}, key);
  code.oncopy = () => String(getSelection()).includes(key) && code.dispatchEvent(new Event("copied", { bubbles: true }));
  const actions = make("p", { className: "actions" }, copyButton(code, `Copy the ${what}`, `of ${about}`), ...buttons);
  const box = make("div", { className: "key" }, make("div", {}, code, make("p", { className: "quiet" }, advice), actions));
  // The key is on the page by now, so nothing is lost if the client has gone.
  call("qr", { text: key }).then((modules) => box.append(qrCode(modules, what)), () => {});
  return box;
}

function qrCode(modules, what) {
  const [image, path] = ["svg", "path"].map((tag) => document.createElementNS(SVG, tag));
  const side = modules.length + 2 * QR_MARGIN;
  image.setAttribute("viewBox", `${-QR_MARGIN} ${-QR_MARGIN} ${side} ${side}`);
  Object.assign(image, { role: "img", ariaLabel: `The ${what} as a QR code` });
  path.setAttribute("d", modules.flatMap((row, y) => row.map((dark, x) => (dark ? `M${x} ${y}h1v1h-1z` : ""))).join(""));
  image.append(path);
  return image;
}
