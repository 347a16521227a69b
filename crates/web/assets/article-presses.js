// @ts-check
// Presses on an article's links and buttons.
//
// WebKit runs not even the page's own listeners in a frame that may run no scripts. The frame keeps
// its sandbox there too, and the page lays a clear button of its own over each thing to press.

import { keyedRows, make } from "./view.js";

const PRESSABLE = "[shelf=link], [shelf=outside], [shelf=control] button";
/** No event says that the frame has scrolled, or that a picture has moved the text. */
const FOLLOW_MS = 250;

/**
 * @typedef {{left: number, top: number, width: number, height: number}} Box
 * @typedef {{id: string, target: Element, box: Box, isFirst: boolean}} Patch one line of a link
 */

/** @type {WeakMap<Element, () => void>} */
const actions = new WeakMap();

/**
 * The second half of a double click does nothing.
 * @param {HTMLElement} element
 * @param {() => void} action
 */
export function onPress(element, action) {
  actions.set(element, action);
  element.addEventListener("click", (event) => {
    event.stopPropagation();
    if (event.detail < 2) action();
  });
}

/**
 * Makes the finished article in `frame` answer to presses, if it does not by itself.
 * @param {HTMLIFrameElement} frame
 * @param {AbortSignal} signal
 */
export function catchPresses(frame, signal) {
  const inside = /** @type {Document} */ (frame.contentDocument);
  if (runsListeners(inside)) return;
  const targets = [...inside.querySelectorAll(PRESSABLE)];
  // The keyboard goes to the page's buttons instead.
  targets.forEach((target) => target.setAttribute("tabindex", "-1"));
  const layer = make("div", { className: "presses" });
  frame.after(layer);
  const showPatches = keyedRows(layer, () => catcher(inside, layer), () => frame);
  const follow = () => {
    const left = frame.offsetLeft + frame.clientLeft;
    const top = frame.offsetTop + frame.clientTop;
    place(layer, { left, top, width: frame.clientWidth, height: frame.clientHeight });
    showPatches(targets.flatMap(patchesOf));
  };
  follow();
  const timer = setInterval(follow, FOLLOW_MS);
  signal.addEventListener("abort", () => clearInterval(timer));
}

/** @param {Document} inside */
export function runsListeners(inside) {
  let isHeard = false;
  inside.addEventListener("trial", () => (isHeard = true), { once: true });
  inside.dispatchEvent(new Event("trial"));
  return isHeard;
}

/**
 * @param {Element} target
 * @param {number} index
 * @returns {Patch[]}
 */
function patchesOf(target, index) {
  return [...target.getClientRects()].map((box, line) => ({ id: `${index} ${line}`, target, box, isFirst: line === 0 }));
}

/**
 * @param {Document} inside
 * @param {HTMLElement} layer
 */
function catcher(inside, layer) {
  /** @type {Element} */
  let target;
  const element = make("button");
  element.onclick = (/** @type {MouseEvent} */ { detail, clientX, clientY }) => {
    const { left, top } = layer.getBoundingClientRect();
    const isByKeyboard = detail === 0;
    // The article may have moved, or may cover the link. What counts is what the reader sees there.
    const pressed = isByKeyboard ? target : inside.elementFromPoint(clientX - left, clientY - top)?.closest(PRESSABLE);
    if (pressed && detail < 2) actions.get(pressed)?.();
  };
  return {
    element,
    /** @param {Patch} patch */
    show(patch) {
      target = patch.target;
      element.ariaLabel = target.ariaLabel ?? target.textContent;
      element.ariaHidden = String(!patch.isFirst);
      element.tabIndex = patch.isFirst ? 0 : -1;
      place(element, patch.box);
    },
  };
}

/**
 * @param {HTMLElement} element
 * @param {Box} box
 */
function place(element, { left, top, width, height }) {
  Object.assign(element.style, { left: `${left}px`, top: `${top}px`, width: `${width}px`, height: `${height}px` });
}
