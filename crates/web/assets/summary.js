// What a reporter reads before a publish. Every kind of detail and every file can be reached.

import { call } from "./api.js";
import { DETAIL_KINDS } from "./detail-kinds.js";
import { bytes, duration, number } from "./format.js";
import { joined, phraseOf, t } from "./language.js";
import { SKIPPED, UNREAD } from "./review-words.js";
import { attempt, foreign, make, quiet, setText } from "./view.js";

const ROWS_PER_PAGE = 200;
/** A list this short starts open. */
const OPEN_ROWS_MAX = 5;
const CLEANED_FORMATS = ["JPEG", "PNG", "WebP", "HEIF", "MP4"];

/** A list that opens under `title`, and makes its rows a page at a time. `values` needs a `length`, and a `slice` that may be async. */
export function longList(title, values, describe, className = "") {
  const list = make("ul", { tabIndex: 0, ariaLabel: title });
  const more = make("button", { onclick: () => addPage() });
  const addPage = async () => {
    const shown = list.children.length;
    const page = await values.slice(shown, shown + ROWS_PER_PAGE);
    if (!page || shown !== list.children.length) return;
    list.append(...page.map((value) => make("li", {}, ...[describe(value)].flat())));
    const left = values.length - list.children.length;
    if (left === 0 && document.activeElement === more) list.focus();
    more.hidden = left === 0;
    setText(more, t("show-more-of-the-other", { count: left }));
  };
  addPage();
  const open = values.length <= OPEN_ROWS_MAX;
  return make("details", { open, className: `long ${className}` }, make("summary", {}, title), list, more);
}

/** What a publish or a post will take of the allowance, and leave. */
export const costLine = ({ fits, notice }) => make("span", { className: `cost ${fits ? "" : "caution"}` }, phraseOf(notice));

/** The summary's paragraphs and lists. */
export function describe({ id, lane, counts, idleExcludes, base, cost: notice, summary: { name, bytes: size, seconds, cost, index, skipped, with_keys, kinds, files, unlisted, fast_videos } }) {
  const strong = (...parts) => make("p", { className: "strong" }, ...parts);
  const list = (title, values, row) => values.length > 0 && longList(t("title-and-count", { title, count: values.length }), values, row);
  const covered = (...coverages) => files.filter(({ coverage }) => coverages.includes(coverage));
  const own = bytes(size - (index?.bytes ?? 0));
  const paths = counts && { length: counts[1], slice: (from) => attempt("publish-error", () => call("review-paths", { id, from })) };
  const hidden = kinds.filter(({ topic }) => topic === "covered");
  const positions = kinds.find(({ kind }) => kind === "GPS position");
  const others = kinds.filter((kind) => !hidden.includes(kind) && kind !== positions);
  return [
    ...hidden.flatMap((kind) => onlyHidden(kind, files)),
    ...(positions ? [make("p", { className: "caution strong" }, t("files-say-where-they-were")), ...detailLists([positions], files), make("p", {}, t("how-to-remove-positions"))] : []),
    strong(counts ? t("to-publish-folder", { name: foreign(name), count: counts[0], size: own }) : t("to-publish-file", { name: foreign(name), size: own })),
    ...idleExcludes.map((pattern) => make("p", { className: "caution" }, t("nothing-in-the-folder-fits", { pattern: foreign(pattern) }))),
    base !== null && make("p", {}, t("this-is-a-new-edition", { base: foreign(base) })),
    paths && make("p", {}, index ? t("its-search-index-adds", { size: bytes(index.bytes), count: index.not_indexed }) : t("readers-will-not-be-able")),
    make("p", {}, t("time-about-on-the-lane", { time: duration(seconds), lane })),
    cost && make("p", {}, costLine({ fits: cost.fits, notice })),
    others.length > 0 && make("p", {}, t("these-details-could-identify")),
    ...detailLists(others, files),
    fast_videos && make("p", { className: "caution" }, stallAdvice(fast_videos)),
    fast_videos && list(t("videos-that-will-stall"), files.filter(({ video_rate }) => video_rate > fast_videos.visit_rate), ({ name }) => foreign(name)),
    with_keys.length > 0 && make("p", { className: "caution" }, t("readers-can-open-the-keys")),
    list(t("files-with-keys"), with_keys, (path) => foreign(path)),
    list(t("files-only-partly-checked"), covered("partial"), withGaps),
    list(t("files-not-checked"), covered("not_checked", "unreadable"), withGaps),
    unlisted > 0 && make("p", {}, t("more-files-not-checked-too", { unlisted })),
    list(t("left-out"), skipped, ({ name, reason }) => [foreign(name), quiet(" (", SKIPPED[reason] ?? reason, ")")]),
    paths && list(t("files-and-folders"), paths, (path) => foreign(path)),
    make("p", {}, t("no-check-finds-everything")),
    strong(t("publishing-cannot-be-undone-whoever")),
  ].filter(Boolean);
}

/** Whether a clean copy would hold less than one of the summary's files. */
export const canClean = ({ files }) => files.some(({ format, details, unread }) => CLEANED_FORMATS.includes(format) && details.length + unread.length > 0);

/** What became of each original. */
export function describeCleaning({ shown, copies, leftOut }) {
  const row = (name, note) => [foreign(name), quiet(": ", note)];
  return [
    make("p", { className: "notice" }, t("this-summary", { path: foreign(shown), caution: t("clean-copy-can-identify") })),
    leftOut.length > 0 && longList(t("not-cleaned-and-left-out", { count: leftOut.length }), leftOut, ({ name, note }) => row(name, phraseOf(note)), "caution"),
    longList(t("hashes-for-a-court"), copies, ({ name, note }) => row(name, foreign(note))),
  ].filter(Boolean);
}

function stallAdvice({ visit_rate, next_step }) {
  const megabits = number(visit_rate * 8e-6, { minimumFractionDigits: 1, maximumFractionDigits: 1 });
  return t("video-will-stall", { megabits, command: foreign(next_step.slice(next_step.indexOf("ffmpeg"))) });
}

function onlyHidden(kind, files) {
  const [warning, advice] = kind.kind === "covered text" ? [t("text-is-covered"), t("how-to-remove-covered-text")] : [t("media-is-hidden"), t("how-to-remove-hidden-media")];
  return [make("p", { className: "caution strong" }, warning), ...detailLists([kind], files), make("p", {}, advice)];
}

function detailLists(kinds, files) {
  const found = Map.groupBy(files.flatMap(({ name, details }) => details.map((detail) => ({ ...detail, name }))), ({ kind }) => kind);
  const row = ({ value, name, part }) => [foreign(value), quiet(" ", t("in-file", { name: foreign(name) }), part && ", ", part && foreign(part))];
  return kinds.map(({ kind, values, files }) => {
    const title = t("details-in-files", { kind: DETAIL_KINDS[kind], values, count: files });
    return longList(title, found.get(kind) ?? [], row, "reveals");
  });
}

function withGaps({ name, error, unread }) {
  const gaps = [error, ...unread.map(({ part, reason }) => joined([part, UNREAD[reason] ?? reason], ": "))].filter(Boolean);
  return [foreign(name), gaps.length > 0 && quiet(" (", foreign(joined(gaps, "; ")), ")")];
}
