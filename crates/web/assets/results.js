// The results of a search in a publication's text. Paths come first, and snippets follow.

import { call } from "./api.js";
import { joined, t } from "./language.js";
import { append, fill, foreign, make } from "./view.js";
import { lineRate } from "./waits.js";

/** More would leave the browser no connection for a file. */
const CALLS_AT_ONCE = 2;
/** One call asks for as many as the line brings in about a second, if each takes these bytes. */
const SNIPPET_BYTES = 64_000;
const SNIPPETS_MAX = 5;
const UNCHECKED = t("it-has-all-the-words");
const GUESSED = t("it-matches-only-where");
const NAMES = t("files-names-were-not-searched");
const OLDER = t("an-older-version-made");

function coverage(least, most) {
  const known = least > 0 && t("this-search-does-not-cover", { count: least });
  return joined([known, most > least && OLDER]) || t("every-file");
}

/** Gives the rows of the next step of a search, which may be none. `row(file, below)` makes one. */
export async function moreResults({ item }, listing, row, signal) {
  const from = listing.rows?.length ?? 0;
  const { results, unchecked, hasMore, atMost, isExact, notIndexed, notIndexedAtLeast } = await call("search", { item, words: listing.words, from }, { signal });
  const count = from + results.length;
  const found = !hasMore ? t("files-found", { count }) : isExact ? t("files-showing", { total: atMost, count }) : t("at-most-files-showing", { total: atMost, count });
  listing.hasMore = hasMore;
  listing.status = unchecked.length > 0 ? t("found-and-unchecked", { found, count: unchecked.length }) : found;
  listing.notIndexed = joined([coverage(notIndexedAtLeast, notIndexed), NAMES]);
  const doubtful = hasMore ? [] : unchecked.map((file) => ({ file, snippet: [UNCHECKED] }));
  return [...results, ...doubtful].map(({ file, snippet, isGuess }) => {
    const result = { file: { ...file, isResult: true }, line: make("p", { className: "snippet below quiet", dir: "auto" }) };
    if (isGuess) append(result.line, GUESSED);
    if (snippet) showSnippet(result, snippet);
    else (listing.lacking ??= new Set()).add(result);
    return row(result.file, result.line);
  });
}

/** Searched text leaves out a preview's marks, so what looks like one in a snippet is not translated. */
function showSnippet({ file, line }, [before, match, after, ...aboutMail]) {
  file.sought = match;
  fill(line, before, ...(match ? [make("mark", {}, match), after] : []));
  if (aboutMail.length > 0) line.prepend(make("strong", {}, ...aboutMail.flatMap((it) => [" · ", foreign(it)]).slice(1)), make("br"));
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
        if (snippet === false) wanted[index].line.replaceChildren(make("strong", {}, t("not-a-match-the-index")));
      }
    }
  };
  for (let calls = 0; calls < CALLS_AT_ONCE; calls++) work();
}
