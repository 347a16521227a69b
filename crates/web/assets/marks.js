// The marks that the client writes into a preview, such as "[deleted: …]", in the page's language.
//
// They come in English, inside the text, as the commands print them. So an author's own words that look
// exactly like one are translated too, and each translated mark keeps the original as its tooltip.

import { t } from "./language.js";
import { OUR_LANGUAGE } from "./phrases.js";
import { make, withMark } from "./view.js";

/** As in "⟦picture⟧" or "⟦picture: its description⟧". */
export const STAND_INS = {
  picture: t("mark-picture"),
  "background picture": t("mark-background-picture"),
  "picture or object": t("mark-picture-or-object"),
  video: t("mark-video"),
  sound: t("mark-sound"),
  recording: t("mark-recording"),
  object: t("mark-object"),
  shape: t("mark-shape"),
  "shapes on some slides": t("mark-shapes-on-some-slides"),
  drawing: t("mark-drawing"),
  diagram: t("mark-diagram"),
  control: t("mark-control"),
  "unknown symbol": t("mark-unknown-symbol"),
  "unknown number": t("mark-unknown-number"),
  "unknown element": t("mark-unknown-element"),
  link: t("mark-link"),
  "merged with": t("mark-merged-with"),
  "merged with the cell above": t("mark-merged-above"),
  "merged with the cell before": t("mark-merged-before"),
  "hidden row": t("mark-hidden-row"),
  "hidden column": t("mark-hidden-column"),
  "hidden by its format": t("mark-hidden-by-its-format"),
};

/** As in "[deleted: some words]". */
export const REMARKS = {
  deleted: t("mark-deleted"),
  inserted: t("mark-inserted"),
  hidden: t("mark-hidden"),
  "struck out": t("mark-struck-out"),
  "hidden by its colour": t("mark-hidden-by-its-colour"),
  "in white": t("mark-in-white"),
  "not filled in": t("mark-not-filled-in"),
  "lines joined by a guess": t("mark-lines-joined-by-a-guess"),
};

/** As in "[footnote 1]". */
export const NUMBERED = {
  footnote: t("mark-footnote"),
  endnote: t("mark-endnote"),
  note: t("mark-note"),
  "marked note": t("mark-marked-note"),
  "speaker's note": t("mark-speakers-note"),
  comment: t("mark-comment"),
  "text box": t("mark-text-box"),
  header: t("mark-header"),
  footer: t("mark-footer"),
  "header or footer": t("mark-header-or-footer"),
  diagram: t("mark-diagram"),
  reading: t("mark-reading"),
  copy: t("mark-copy"),
  "inner file": t("mark-inner-file"),
  slide: t("mark-slide"),
};

/** All that is between their brackets. */
export const WHOLE = {
  "chart, not shown": t("mark-chart-not-shown"),
  "object, not shown": t("mark-object-not-shown"),
  "some numbers of lists, not shown": t("mark-numbers-not-shown"),
  "Another version of this mail": t("mark-another-version"),
  "Outside the mail's parts": t("mark-outside-the-parts"),
};

/** The labels of a mail's headers. */
export const HEADERS = {
  From: t("header-from"),
  Sender: t("header-sender"),
  "Reply-To": t("header-reply-to"),
  To: t("header-to"),
  Cc: t("header-cc"),
  Bcc: t("header-bcc"),
  Date: t("header-date"),
  Subject: t("header-subject"),
  Keywords: t("header-keywords"),
  Comments: t("header-comments"),
  Starts: t("header-starts"),
};

/** The labels of the notes under a sheet or a PDF's page. */
export const LABELS = {
  "Text box": t("label-text-box"),
  "Header or footer": t("label-header-or-footer"),
  "Attached, and only in the saved file": t("label-attached"),
};

/** Each costs an element, and a hostile file could have half a million. Those past it stay in English. */
const MARKS_MAX = 20_000;
const PHRASES = { ...STAND_INS, ...REMARKS, ...NUMBERED, ...WHOLE };

const anyOf = (table) => `(?:${Object.keys(table).join("|")})`;
/** Finds only a mark's own words, and leaves its brackets, its number and the text in it. */
const MARK = new RegExp(
  [
    String.raw`(?<=⟦)${anyOf(STAND_INS)}(?=⟧|: )`,
    String.raw`(?<=\[)${anyOf(REMARKS)}(?=: )`,
    String.raw`(?<=\[)${anyOf(NUMBERED)}(?= [^\s\]]{1,12}(?:, hidden)?\])`,
    String.raw`(?<=\[)${anyOf(WHOLE)}(?=\])`,
    String.raw`hidden(?<=\[slide \d{1,9}, hidden)(?=\])`,
  ].join("|"),
  "g",
);

/** `text` in parts. Each of its first `most` marks is `{ words, phrase }`, and the rest are strings. */
export function splitAtMarks(text, most) {
  const parts = [];
  let end = 0;
  for (const { 0: words, index } of text.matchAll(MARK)) {
    if (parts.length >= 2 * most) break;
    parts.push(text.slice(end, index), { words, phrase: PHRASES[words] });
    end = index + words.length;
  }
  return [...parts, text.slice(end)];
}

/** Gives a function like `withMark` that also translates marks. Use one for all the pieces of a preview. */
export function marker() {
  let left = MARKS_MAX;
  const draw = (part) => {
    if (typeof part === "string") return part;
    left--;
    return make("bdi", { ...OUR_LANGUAGE, title: part.words }, part.phrase);
  };
  return (text, sought) => withMark(text, sought).flatMap((part) => (typeof part === "string" ? splitAtMarks(part, left).map(draw) : part));
}

export function headerLabel(name) {
  const [, isResent, own] = name.match(/^(Resent-)?(.*)/);
  const label = Object.hasOwn(HEADERS, own) ? HEADERS[own] : own;
  return isResent ? t("header-resent", { header: label }) : label;
}

/** Any other label is the file's own, such as a commenter's name. */
export function noteLabel(label) {
  const [, isComment, cell] = label.match(/^(?:(Comment on)|At) ([A-Z]+\d+)$/) ?? [];
  if (cell) return isComment ? t("label-comment-on", { cell }) : t("label-at", { cell });
  return Object.hasOwn(LABELS, label) ? LABELS[label] : label;
}
