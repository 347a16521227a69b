// The results of a search in a publication's text. Paths come first, and snippets follow.

import { call } from "/api.js";
import { counted, number } from "/format.js";
import { make } from "/view.js";

/** More would leave the browser no connection for a file. */
const SNIPPETS_AT_ONCE = 2;

/** Gives the rows of the next results of `listing`. `row(file, below)` makes one. */
export async function moreResults({ item }, listing, row, signal) {
  const from = listing.rows?.length ?? 0;
  const { results, hasMore, atMost, isExact, notIndexed } = await call("search", { item, words: listing.words, from }, { signal });
  const count = from + results.length;
  const total = `${isExact ? "" : "At most "}${counted(atMost, "file")}, showing ${number(count)}`;
  listing.hasMore = hasMore;
  listing.status = hasMore ? total : count === 0 ? "No file has all of these words" : counted(count, "file");
  listing.notIndexed = notIndexed === 0 ? "Every file was searched." : `${counted(notIndexed, "file")} could not be indexed, such as scans and pictures, so this search does not cover ${notIndexed === 1 ? "it" : "them"}.`;
  return results.map((result) => {
    const [file, line] = [{ ...result, isResult: true }, make("p", { className: "snippet below quiet", dir: "auto" })];
    (listing.lacking ??= new Set()).add({ file, line });
    return row(file, line);
  });
}

/** Fetches the snippets that `listing` still lacks, in order. */
export function fillSnippets({ item }, { words, lacking = new Set() }, signal) {
  const queue = [...lacking];
  const work = async () => {
    for (let wanted; !signal.aborted && (wanted = queue.shift()); ) {
      const { file, line } = wanted;
      const parts = await call("snippet", { item, entry: file.entry, words }, { signal }).catch(() => undefined);
      if (parts === undefined) continue;
      lacking.delete(wanted);
      if (!parts) continue;
      const [before, match, after] = parts;
      file.sought = match;
      line.replaceChildren(before, make("mark", {}, match), after);
    }
  };
  for (let count = 0; count < SNIPPETS_AT_ONCE; count++) work();
}
