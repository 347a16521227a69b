// The results of a search in a publication's text. Paths come first, and snippets follow.

import { call } from "./api.js";
import { counted, number } from "./format.js";
import { make } from "./view.js";
import { lineRate } from "./waits.js";

/** More would leave the browser no connection for a file. */
const CALLS_AT_ONCE = 2;
/** One call asks for as many as the line brings in about a second, if each takes these bytes. */
const SNIPPET_BYTES = 64_000;
const SNIPPETS_MAX = 5;
const UNCHECKED = "(It has all the words, but could not be read for the phrase.)";
const GUESSED = "(It matches only where a guess has joined its lines.)";
const NAMES = "Files' names were not searched: Find names does that.";
const OLDER = "An older version made this index, and may have missed words in any file.";

function coverage(least, most) {
  const known = least > 0 && `This search does not cover ${counted(least, "file")} that could not be fully indexed, such as scans and pictures.`;
  return [known, most > least && OLDER].filter(Boolean).join(" ") || "Every file is in the index.";
}

/** Gives the rows of the next step of a search, which may be none. `row(file, below)` makes one. */
export async function moreResults({ item }, listing, row, signal) {
  const from = listing.rows?.length ?? 0;
  const { results, unchecked, hasMore, atMost, isExact, notIndexed, notIndexedAtLeast } = await call("search", { item, words: listing.words, from }, { signal });
  const count = from + results.length;
  const found = hasMore ? `${isExact ? "" : "At most "}${counted(atMost, "file")}, showing ${number(count)}` : counted(count, "file");
  listing.hasMore = hasMore;
  listing.status = found + (unchecked.length > 0 ? `, and ${number(unchecked.length)} that could not be checked for the phrase` : "");
  listing.notIndexed = `${coverage(notIndexedAtLeast, notIndexed)} ${NAMES}`;
  const doubtful = hasMore ? [] : unchecked.map((file) => ({ file, snippet: [UNCHECKED] }));
  return [...results, ...doubtful].map(({ file, snippet, isGuess }) => {
    const result = { file: { ...file, isResult: true }, line: make("p", { className: "snippet below quiet", dir: "auto" }) };
    if (isGuess) result.line.append(GUESSED);
    if (snippet) showSnippet(result, snippet);
    else (listing.lacking ??= new Set()).add(result);
    return row(result.file, result.line);
  });
}

function showSnippet({ file, line }, [before, match, after]) {
  file.sought = match;
  line.replaceChildren(before, ...(match ? [make("mark", {}, match), after] : []));
}

/** Fetches the snippets that `listing` still lacks, in order. */
export function fillSnippets({ item }, { words, lacking = new Set() }, signal) {
  const queue = [...lacking];
  const count = Math.min(SNIPPETS_MAX, Math.ceil(lineRate() / SNIPPET_BYTES));
  const work = async () => {
    while (!signal.aborted && queue.length > 0) {
      const wanted = queue.splice(0, count);
      const snippets = await call("snippets", { item, entries: wanted.map(({ file }) => file.entry), words }, { signal }).catch(() => []);
      for (const [index, snippet] of snippets.entries()) {
        lacking.delete(wanted[index]);
        if (snippet) showSnippet(wanted[index], snippet);
        if (snippet === false) wanted[index].line.replaceChildren(make("strong", {}, "Not a match: the index names this file, but it lacks the words."));
      }
    }
  };
  for (let calls = 0; calls < CALLS_AT_ONCE; calls++) work();
}
