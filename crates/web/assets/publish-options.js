// What a reporter may choose for a folder: what to leave out, whether to index it, and an earlier edition.

import { byId } from "./view.js";

const [hidden, excludes, index, base] = ["hidden", "excludes", "index", "base"].map(byId);

export const chosenOptions = () => ({
  hidden: hidden.checked,
  excludes: excludes.value.split("\n").map((line) => line.trim()).filter(Boolean),
  noIndex: !index.checked,
  base: base.value.trim() || null,
});

/** With no argument, it puts the defaults back. */
export function showOptions(options = {}) {
  hidden.checked = Boolean(options.hidden);
  excludes.value = options.excludes?.join("\n") ?? "";
  index.checked = !options.noIndex;
  base.value = options.base ?? "";
  byId("options").open = hidden.checked || !index.checked || Boolean(excludes.value || base.value);
}
