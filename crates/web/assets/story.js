// What the list of stories and an open story both say about one.

import { t } from "./language.js";
import { button, foreign, make } from "./view.js";

export const fingerprint = (text) => make("code", { className: "fingerprint" }, text);

/** Everything that a reader must know before trusting a story. `open` takes another version of it. */
export function cautions({ correction, earlier = [], disowned, forked }, open) {
  const caution = (...parts) => make("p", { className: "caution actions" }, ...parts);
  const corrected = () =>
    caution(
      make("span", { className: "name" }, make("strong", {}, t("corrected-by-no", { number: correction.number })), " ", foreign(correction.title)),
      !correction.isSameFile && button(t("open-the-correction"), correction.title, () => open(correction)),
    );
  const replaced = (version) =>
    make(
      "p",
      { className: "quiet earlier" },
      version.isSameFile ? t("was-same-file", { number: version.number, title: foreign(version.title) }) : t("it-replaces-no", { number: version.number, title: foreign(version.title) }),
      " ",
      !version.isSameFile && Object.assign(button(t("open-that-version"), version.title, () => open(version)), { className: "link" }),
    );
  return [
    disowned && caution(t("the-feeds-owner-does")),
    forked && caution(t("the-feed-has-shown-two")),
    correction && corrected(),
    ...earlier.map(replaced),
  ].filter(Boolean);
}
