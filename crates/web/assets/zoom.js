// Zooms a photo or a PDF's page, in a frame that pans.

import { percent } from "./format.js";
import { t } from "./language.js";
import { make, setText } from "./view.js";

const STEP = 1.5;
const FACTOR_MAX = 8;

/**
 * Puts `content` in a frame, and gives that with its controls and their keys.
 * `fullWidth()` is the width that shows each pixel, if it has any. `onZoom` runs after each change.
 */
export function zoomer(content, { label, fullWidth, onZoom = () => {} }) {
  const frame = make("div", { className: "frame", dir: "ltr", tabIndex: 0, role: "group", ariaLabel: label }, content);
  const control = (className, text, ariaLabel, onclick) => make("button", { className, ariaLabel, onclick }, text);
  const out = control("zoom-out", "−", t("zoom-out"), () => zoomTo(factor / STEP));
  const closer = control("zoom-in", "+", t("zoom-in"), () => zoomTo(factor * STEP));
  const whole = control("full", "", null, () => toggle());
  const shown = make("output", { ariaLabel: t("zoom") });
  out.dataset.repeats = closer.dataset.repeats = "";
  /** Counts from the size that fits. */
  let factor = 1;
  let fittedWidth = 0;

  const fullFactor = () => (fullWidth() || 0) / fittedWidth;
  const factorMax = () => Math.max(FACTOR_MAX, fullFactor());

  /** The point of the screen at `anchor`, or else the middle of what is in view, stays where it is. */
  function zoomTo(wanted, anchor) {
    const [view, before] = [frame, content].map((it) => it.getBoundingClientRect());
    const x = anchor?.clientX ?? view.left + Math.min(view.width, before.width) / 2;
    const y = anchor?.clientY ?? Math.max(view.top, 0);
    measure();
    factor = wanted < 1.05 ? 1 : Math.min(wanted, factorMax());
    show();
    if (before.width === 0) return;
    const after = content.getBoundingClientRect();
    const growth = after.width / before.width;
    frame.scrollBy(after.left + (x - before.left) * growth - x, after.top + (y - before.top) * growth - y);
    if (frame.getBoundingClientRect().top < 0) frame.scrollIntoView({ block: "nearest" });
    onZoom();
  }

  function measure() {
    if (factor === 1) fittedWidth = content.getBoundingClientRect().width;
  }

  function show() {
    measure();
    frame.classList.toggle("zoomed", factor > 1);
    content.style.width = factor > 1 ? `${Math.round(fittedWidth * factor)}px` : "";
    measure();
    out.ariaDisabled = String(factor === 1);
    closer.ariaDisabled = String(factor >= factorMax());
    setText(shown, percent(factor));
    // It stays in place when it has nothing to do, so that it keeps the focus.
    const isLarge = fullFactor() >= 1.05;
    setText(whole, factor === 1 && isLarge ? t("full-size") : t("fit"));
    whole.ariaDisabled = String(factor === 1 && !isLarge);
  }

  function toggle(anchor) {
    measure();
    zoomTo(factor > 1 ? 1 : fullFactor(), anchor);
  }

  // A phone that is turned, or a window that is narrowed, changes what fits.
  new ResizeObserver(() => requestAnimationFrame(show)).observe(frame);
  const keys = { "+": closer.onclick, "=": closer.onclick, "-": out.onclick, 0: () => zoomTo(1), 1: () => (measure(), zoomTo(fullFactor())) };
  return { frame, controls: make("p", { className: "zoom actions" }, out, shown, closer, whole), keys, show, toggle };
}

/** Runs `keys[key]` while the focus is in `area` but not in a field. One that returns false leaves the key to the browser. */
export function onKeys(area, keys, signal) {
  const press = (event) => {
    if (event.ctrlKey || event.metaKey || event.altKey || event.target.matches("input")) return;
    if (Object.hasOwn(keys, event.key) && keys[event.key](event) !== false) event.preventDefault();
  };
  area.addEventListener("keydown", press, { signal });
}
