// The progress of a file that the client must read whole before it can answer.

import { call } from "./api.js";
import { bytes } from "./format.js";
import { t } from "./language.js";
import { make, setText } from "./view.js";

const PROGRESS_MS = 400;

/** Shows a bar after the status line `note` until `answer` has come, and returns that. */
export async function whileArriving({ item, size }, note, answer) {
  const progress = make("progress", { value: 0, ariaLabel: t("how-much-has-arrived") });
  const timer = setInterval(() => call("arrived", { item }).then((share) => (progress.value = share), () => {}), PROGRESS_MS);
  setText(note, t("loading-size", { size: bytes(size) }));
  note.after(progress);
  try {
    return await answer;
  } finally {
    clearInterval(timer);
    progress.remove();
  }
}
