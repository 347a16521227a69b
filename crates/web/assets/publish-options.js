// What a reporter may choose for a folder: what to leave out, whether to index it, and an earlier edition.

import { byId } from "./view.js";

const [hidden, excludes, index, base, keyed] = ["hidden", "excludes", "index", "base", "allow-keys-in"].map(byId);
const linesOf = (box) => box.value.split("\n").map((line) => line.trim()).filter(Boolean);

export const chosenOptions = () => ({
  hidden: hidden.checked,
  excludes: linesOf(excludes),
  allowKeysIn: linesOf(keyed),
  noIndex: !index.checked,
  base: base.value.trim() || null,
});

/** With no argument, it puts the defaults back. */
export function showOptions(options = {}) {
  hidden.checked = Boolean(options.hidden);
  excludes.value = options.excludes?.join("\n") ?? "";
  keyed.value = options.allowKeysIn?.join("\n") ?? "";
  index.checked = !options.noIndex;
  base.value = options.base ?? "";
  byId("options").open = hidden.checked || !index.checked || Boolean(excludes.value || base.value || keyed.value);
}
