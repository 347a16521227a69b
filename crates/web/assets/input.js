// Rules for the mouse and the keyboard that hold all over the page.

const DOUBLE_CLICK_MS = 500;
const DOUBLE_CLICK_PIXELS = 8;
const ROWS_PER_JUMP = 10;
const CONTROLS = "button, a, summary, label, [type=checkbox], #files .name";

let last = null;

/** The first click may have put something else under the pointer, so the second does nothing. */
function ignoreSecondClick(event) {
  const control = event.target.closest(CONTROLS);
  // A key gives a click with no count, and a label passes its click on at the same instant.
  if (event.detail === 0 || event.timeStamp === last?.at) return;
  const { timeStamp: at, clientX: x, clientY: y } = event;
  const isNear = last && at - last.at < DOUBLE_CLICK_MS && Math.hypot(x - last.x, y - last.y) < DOUBLE_CLICK_PIXELS;
  const isMeant = control === last?.control && control?.matches("[data-repeats]");
  if (control && (isNear || event.detail > 1) && !isMeant) {
    event.preventDefault();
    event.stopPropagation();
  } else {
    last = { at, x, y, control };
  }
}

/** The same for a key that is held down while the focus moves on. */
function ignoreHeldEnter(event) {
  if (!event.repeat || event.key !== "Enter") return;
  event.preventDefault();
  event.stopPropagation();
}

/** Makes Tab stop in one row of `list` only. The arrow keys, Home, End and the page keys change the row. */
export function arrowKeys(list) {
  const controlsOf = (row) => [...row.querySelectorAll("button")].filter((it) => !it.hidden);
  const rows = () => [...list.children].filter((row) => controlsOf(row).length > 0);
  let current;
  const update = () => {
    if (current?.parentElement !== list) [current] = rows();
    for (const control of list.querySelectorAll("button")) control.tabIndex = current?.contains(control) ? 0 : -1;
  };
  new MutationObserver(() => {
    // New rows may have come in above, and until the user chooses one the first is the way in.
    if (!current?.dataset.visited) current = null;
    update();
  }).observe(list, { childList: true, subtree: true });
  list.addEventListener("focusin", ({ target }) => {
    current = rows().find((row) => row.contains(target));
    if (current) current.dataset.visited = "yes";
    update();
  });
  list.addEventListener("keydown", (event) => {
    const all = rows();
    const step = { ArrowDown: 1, ArrowUp: -1, PageDown: ROWS_PER_JUMP, PageUp: -ROWS_PER_JUMP, End: all.length, Home: -all.length }[event.key];
    if (!step || !current) return;
    event.preventDefault();
    // Columns count from the end, where each row has its main button.
    const column = controlsOf(current).reverse().indexOf(event.target);
    const controls = controlsOf(all[Math.max(0, Math.min(all.length - 1, all.indexOf(current) + step))]).reverse();
    (controls[column] ?? controls.at(-1)).focus();
  });
  // Firefox would also stop on a list that scrolls.
  list.tabIndex = -1;
  list.setAttribute("aria-describedby", "arrow-keys");
}

/** Runs `action` on Enter, unless Enter is only finishing a composed character. */
export function onEnter(field, action) {
  field.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    action();
  });
}

/** The browser's fields for numbers take only the digits of its own language. */
function typeLatinDigits(event) {
  const typed = event.data ?? "";
  if (!event.cancelable || !event.target.matches?.("[type=number], [data-digits]")) return;
  // Arabic, Persian and full-width digits each begin at a multiple of 16.
  const latin = typed.replace(/[\u0660-\u0669\u06f0-\u06f9\uff10-\uff19]/g, (digit) => digit.charCodeAt(0) % 16);
  if (latin === typed) return;
  event.preventDefault();
  // Such a field has no other way to put text at its cursor.
  document.execCommand("insertText", false, latin);
}

addEventListener("beforeinput", typeLatinDigits, { capture: true });
addEventListener("click", ignoreSecondClick, { capture: true });
addEventListener("keydown", ignoreHeldEnter, { capture: true });
