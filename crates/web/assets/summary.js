// What a reporter reads before a publish. Every kind of detail and every file can be reached.

import { call } from "./api.js";
import { bytes, counted, duration, number } from "./format.js";
import { attempt, foreign, make, quiet } from "./view.js";

const ROWS_PER_PAGE = 200;
/** A list this short starts open. */
const OPEN_ROWS_MAX = 5;
const CLEANED_FORMATS = ["JPEG", "PNG", "WebP", "HEIF", "MP4"];
const REASONS = {
  unknown_format: "a format that is not known",
  data_track: "a track of data",
  too_large: "too large",
  too_deep: "nested too deeply",
  too_many: "too many details",
  broke_off: "the check broke off",
  not_drawn: "could not be examined for covered text",
};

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
    more.textContent = `Show more of the other ${number(left)}`;
  };
  addPage();
  const open = values.length <= OPEN_ROWS_MAX;
  return make("details", { open, className: `long ${className}` }, make("summary", {}, title), list, more);
}

/** What a publish or a post will take of the allowance, and leave. */
export const costLine = ({ fits, text }) => make("span", { className: `cost ${fits ? "" : "caution"}` }, text);

/** The summary's paragraphs and lists. */
export function describe({ id, counts, idleExcludes, base, summary: { name, bytes: size, seconds, cost, index, skipped, with_keys, kinds, files, unlisted, fast_videos } }, { lane }) {
  const strong = (...parts) => make("p", { className: "strong" }, ...parts);
  const list = (title, values, row) => values.length > 0 && longList(`${title}: ${number(values.length)}`, values, row);
  const covered = (...coverages) => files.filter(({ coverage }) => coverages.includes(coverage));
  const count = counts ? `${counted(counts[0], "file")}, ` : "";
  const paths = counts && { length: counts[1], slice: (from) => attempt("publish-error", () => call("review-paths", { id, from })) };
  const hidden = kinds.find(({ topic }) => topic === "covered");
  const positions = kinds.find(({ kind }) => kind === "GPS position");
  const others = kinds.filter((kind) => kind !== hidden && kind !== positions);
  return [
    ...(hidden ? coveredText(hidden, files) : []),
    ...(positions ? [make("p", { className: "caution strong" }, "Files say where they were made. Readers can find the place on a map."), ...detailLists([positions], files)] : []),
    strong(`To publish: ${paths ? "the folder " : ""}“`, foreign(name), `”, ${count}${bytes(size - (index?.bytes ?? 0))}`),
    ...idleExcludes.map((pattern) => make("p", { className: "caution" }, "Nothing in the folder fits “", foreign(pattern), "”, so it leaves nothing out.")),
    base !== null && make("p", {}, "This is a new edition of “", foreign(base), "”. The old key still opens the old one, and whoever has both keys can see that they are related."),
    paths && make("p", {}, index ? `Its search index adds ${bytes(index.bytes)}, and does not cover ${counted(index.not_indexed, "file")}.` : "Readers will not be able to search its text."),
    make("p", {}, `Time: about ${duration(seconds)} on the ${lane.name} lane.`),
    cost && make("p", {}, costLine(cost)),
    others.length > 0 && make("p", {}, "These details could identify you or a source. They will be published as they are."),
    ...detailLists(others, files),
    fast_videos && make("p", { className: "caution" }, `${fast_videos.warning}. ${fast_videos.next_step}`),
    fast_videos && list("Videos that will stall", files.filter(({ video_rate }) => video_rate > fast_videos.visit_rate), ({ name }) => foreign(name)),
    with_keys.length > 0 && make("p", { className: "caution" }, "Readers can open the keys in these files. Make sure that none is an earlier edition's."),
    list("Files with keys", with_keys, (path) => foreign(path)),
    list("Files only partly checked", covered("partial"), withGaps),
    list("Files not checked", covered("not_checked", "unreadable"), withGaps),
    unlisted > 0 && make("p", {}, `More files not checked, too many to list: ${number(unlisted)}`),
    list("Left out", skipped, ({ name, reason }) => [foreign(name), quiet(` (${reason})`)]),
    paths && list("Files and folders", paths, (path) => foreign(path)),
    make("p", {}, "No check finds everything, and none reads what the documents say or show."),
    strong("Publishing cannot be undone. Whoever has the key can read all this, names too."),
  ].filter(Boolean);
}

/** Whether a clean copy would hold less than one of the summary's files. */
export const canClean = ({ files }) => files.some(({ format, details, unread }) => CLEANED_FORMATS.includes(format) && details.length + unread.length > 0);

/** What became of each original. */
export function describeCleaning({ shown, caution, copies, leftOut }) {
  const row = ({ name, note }) => [foreign(name), quiet(": ", foreign(note))];
  return [
    make("p", { className: "notice" }, "This summary is of a clean copy, saved as ", foreign(shown), `. The original is unchanged. ${caution}`),
    leftOut.length > 0 && longList(`Not cleaned, and left out: ${number(leftOut.length)}`, leftOut, row, "caution"),
    longList("SHA-256 of each original, for a court", copies, row),
  ].filter(Boolean);
}

function coveredText(kind, files) {
  const warning = make("p", { className: "caution strong" }, "Text is covered, but not removed. Readers can copy it and search for it.");
  return [warning, ...detailLists([kind], files), make("p", {}, kind.next_step)];
}

function detailLists(kinds, files) {
  const found = Map.groupBy(files.flatMap(({ name, details }) => details.map((detail) => ({ ...detail, name }))), ({ kind }) => kind);
  const row = ({ value, name, part }) => [foreign(value), quiet(" in ", foreign(name), part && ", ", part && foreign(part))];
  return kinds.map(({ kind, values, files }) => {
    const title = `${kind[0].toUpperCase()}${kind.slice(1)}: ${number(values)} in ${counted(files, "file")}`;
    return longList(title, found.get(kind) ?? [], row, "reveals");
  });
}

function withGaps({ name, error, unread }) {
  const gaps = [error, ...unread.map(({ part, reason }) => [part, REASONS[reason] ?? reason].filter(Boolean).join(": "))].filter(Boolean);
  return [foreign(name), gaps.length > 0 && quiet(" (", foreign(gaps.join("; ")), ")")];
}
