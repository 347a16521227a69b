// A new key, as text to copy and as a QR code.

import { call } from "/api.js";
import { make, relabel } from "/view.js";

const SVG = "http://www.w3.org/2000/svg";
const QR_MARGIN = 4;

/** Puts the last button that said "Copied" back. Only one thing can be on the clipboard. */
let uncopy = () => {};

/** A button that copies the text of the element `code`. */
export function copyButton(code, label, about) {
  const copy = relabel(make("button", { className: "primary" }), label, about);
  copy.onclick = async () => {
    getSelection().selectAllChildren(code);
    const isCopied = await navigator.clipboard.writeText(code.textContent).then(() => true, () => false);
    uncopy();
    uncopy = () => relabel(copy, label, about);
    relabel(copy, isCopied ? "Copied" : "Press Ctrl+C to copy", about);
  };
  return copy;
}

/** `about` says which publication the key is for. */
export function keyBox(key, about) {
  const code = make("code", {}, key);
  const advice = make("p", { className: "quiet" }, "Keep this key somewhere safe. It is not stored, and nobody can make it again.");
  const actions = make("p", { className: "actions" }, copyButton(code, "Copy the key", `of ${about}`));
  const box = make("div", { className: "key" }, make("div", {}, code, advice, actions));
  // The key is on the page by now, so nothing is lost if the client has gone.
  call("qr", { text: key }).then((modules) => box.append(qrCode(modules)), () => {});
  return box;
}

function qrCode(modules) {
  const [image, path] = ["svg", "path"].map((tag) => document.createElementNS(SVG, tag));
  const side = modules.length + 2 * QR_MARGIN;
  image.setAttribute("viewBox", `${-QR_MARGIN} ${-QR_MARGIN} ${side} ${side}`);
  Object.assign(image, { role: "img", ariaLabel: "The key as a QR code" });
  path.setAttribute("d", modules.flatMap((row, y) => row.map((dark, x) => (dark ? `M${x} ${y}h1v1h-1z` : ""))).join(""));
  image.append(path);
  return image;
}
