// Asks before a step that cannot be undone. Unlike confirm(), it lets the page go on updating.

import { byId, make, setText } from "./view.js";

const dialog = byId("question");

let lastAnswer = Promise.resolve();

/** Resolves to true only if the user presses `yes`. A question waits its turn, and its focus starts on `no`. */
export function ask(...question) {
  const put = () => show(...question);
  return (lastAnswer = lastAnswer.then(put, put));
}

function show(title, { yes, no }, ...paragraphs) {
  if (!dialog.isConnected) return false;
  setText(byId("question-title"), title);
  setText(byId("question-yes"), yes);
  setText(byId("question-no"), no);
  byId("question-text").replaceChildren(...paragraphs.filter(Boolean).map((text) => make("p", {}, text)));
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => resolve(dialog.returnValue === "yes")));
}

byId("question-yes").onclick = () => dialog.close("yes");
byId("question-no").onclick = () => dialog.close();
