// What the list of stories and an open story both say about one.

import { button, foreign, make } from "./view.js";

export const fingerprint = (text) => make("code", { className: "fingerprint" }, text);

/** Everything that a reader must know before trusting a story. `open` takes another version of it. */
export function cautions({ correction, earlier = [], disowned, forked }, open) {
  const caution = (...parts) => make("p", { className: "caution actions" }, ...parts);
  const corrected = () =>
    caution(
      make("span", { className: "name" }, make("strong", {}, `Corrected by no. ${correction.number}: `), foreign(correction.title)),
      !correction.isSameFile && button("Open the correction", correction.title, () => open(correction)),
    );
  const replaced = (version) =>
    make(
      "p",
      { className: "quiet earlier" },
      version.isSameFile ? `No. ${version.number} was the same file, under the title “` : `It replaces no. ${version.number}, “`,
      foreign(version.title),
      "”. ",
      !version.isSameFile && Object.assign(button("Open that version", version.title, () => open(version)), { className: "link" }),
    );
  return [
    disowned && caution("The feed's owner does not stand by this entry. It may have been posted by a thief."),
    forked && caution("The feed has shown two different entries under this number. Its secret may have been stolen."),
    correction && corrected(),
    ...earlier.map(replaced),
  ].filter(Boolean);
}
