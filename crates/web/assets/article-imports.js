// Puts the style sheets that `@import` names in its place, since the browser may fetch nothing.

/** Comments, imports, and all from the first rule on, where no import counts. */
const PARTS = /\/\*[^]*?(?:\*\/|$)|@import\s{0,9}(?:url\(\s{0,9}["']?([^"')]{1,500})["']?\s{0,9}\)|["']([^"']{1,500})["'])([^;{}]{0,500})(?:;|$)|\{[^]*/gi;
const CONDITIONS = /^\s*(layer\b(?:\(([^)]*)\))?)?\s*(?:supports(\((?:[^()]|\([^()]*\))*\)))?([^]*)/i;

/** Calls `take` with the sheet's `text`, and again whenever one of its imports has come. */
export function withImports(text, file, files, take) {
  const arrived = new Map();
  const tell = () => take(text.replace(PARTS, (part, ...rest) => arrived.get(rest.at(-2)) ?? (part.startsWith("/*") ? "" : part)));
  tell();
  for (const { 1: url, 2: quoted, 3: conditions, index } of text.matchAll(PARTS)) {
    const put = (rules) => (arrived.set(index, under(conditions, rules)), tell());
    if (url ?? quoted) files.imported(file, url ?? quoted, (inner, itsFile) => withImports(inner, itsFile, files, put));
  }
}

function under(conditions, rules) {
  const [, isLayer, layer = "", supports, media] = CONDITIONS.exec(conditions);
  const heads = [isLayer && `@layer ${layer}`, supports && `@supports ${supports}`, `@media ${media.trim() || "all"}`];
  return heads.filter(Boolean).reduce((inner, head) => `${head} {\n${inner}\n}`, rules);
}
