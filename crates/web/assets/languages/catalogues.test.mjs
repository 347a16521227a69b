// Run with `node --test`. ESLint's rule in .ci/javascript-tools/texts.mjs checks the scripts' side.

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { test } from "node:test";
import { DETAIL_KINDS } from "../detail-kinds.js";
import { age, bytes, duration, moment } from "../format.js";
import { LANGUAGES, phraseOf, preferred, t, useLanguage } from "../language.js";
import { FluentBundle, FluentResource } from "../vendor/fluent/index.js";

const CRATES = new URL("../../../", import.meta.url);
const PAGES = ["web/assets/index.html", "browser/site/parts.html"];
/** What stays as it is in every language: comments, commands, the name, and the local page's line for a browser without scripts. */
const NOT_TEXT = /<!--.*?-->|<code[^>]*>.*?<\/code>|<noscript>.*?<\/noscript>|Lanternshelf/gs;

const read = (path) => readFileSync(new URL(path, CRATES), "utf8");
const catalogue = (code) => read(`web/assets/languages/${code}.ftl`);
const all = (pattern, text) => [...text.matchAll(pattern)].map((match) => match[1]);
const distinct = (values) => [...new Set(values)].sort();
const without = (values, others) => values.filter((it) => !others.includes(it));

/** By id, its lines as they are written. */
const entriesOf = (code) => new Map([...catalogue(code).matchAll(/^([\w-]+) =(.*(?:\n .*)*)/gm)].map(([, id, text]) => [id, text]));
const variablesOf = (text) => distinct(all(/\$(\w+)/g, text));

function sources(folders, ending) {
  const paths = folders.flatMap((folder) => readdirSync(new URL(folder, CRATES), { recursive: true }).map((name) => `${folder}/${name}`));
  return paths.filter((path) => path.endsWith(ending) && !path.includes("vendor")).map(read).join("\n");
}

const english = entriesOf("en");

test("each catalogue is offered", () => {
  const files = readdirSync(new URL(".", import.meta.url)).filter((name) => name.endsWith(".ftl"));
  assert.deepEqual(files.sort(), distinct(Object.keys(LANGUAGES).map((code) => `${code}.ftl`)));
});

test("no message is missing or unused", () => {
  const used = distinct([
    ...all(/\b(?:t|Failure|Gone)\("([\w-]+)"/g, sources(["web/assets", "browser/site", "browser/js"], ".js")),
    ...all(/data-(?:text|label|placeholder|in-every-language)="([\w-]+)"/g, PAGES.map(read).join()),
    ...all(/"((?:error|warning)-[a-z-]+)"/g, sources(["client/src/status", "reading/src", "web/src", "browser/src"], ".rs")),
  ]);
  assert.deepEqual({ missing: without(used, [...english.keys()]), unused: without([...english.keys()], used) }, { missing: [], unused: [] });
});

test("each kind of identifying detail has a message", () => {
  assert.deepEqual(Object.keys(DETAIL_KINDS), all(/^ +\w+: \w+, "(.*)";$/gm, read("inspect/src/report.rs")));
});

test("the pages have no text of their own", () => {
  for (const page of PAGES.map((path) => read(path).replace(NOT_TEXT, ""))) {
    assert.deepEqual(all(/>([^<]*\p{L}[^<]*)</gu, page), []);
    assert.deepEqual(all(/ ((?:aria-label|title|alt)="[^"]+"|placeholder="[^"]* [^"]*")/g, page), []);
  }
});

for (const code of Object.keys(LANGUAGES)) {
  const entries = entriesOf(code);

  test(`${code} has each message once, with the same arguments and commands`, () => {
    assert.deepEqual(all(/^([^#\s]\S*)/gm, catalogue(code)), [...english.keys()]);
    for (const [id, text] of english) {
      assert.deepEqual(variablesOf(entries.get(id)), variablesOf(text), id);
      assert.deepEqual(all(/`(.*?)`/g, entries.get(id)), all(/`(.*?)`/g, text), id);
    }
  });

  test(`${code} is well formed`, () => {
    const bundle = new FluentBundle(code);
    assert.deepEqual(bundle.addResource(new FluentResource(catalogue(code))), []);
    const plurals = new Intl.PluralRules(code).resolvedOptions().pluralCategories;
    for (const [id, text] of entries) {
      // Fluent skips a message that it cannot parse.
      assert.ok(bundle.getMessage(id)?.value, id);
      assert.deepEqual(without(all(/^ +\*?\[([a-z]+)\]/gm, text), plurals), [], id);
      for (const count of [0, 1, 2, 3, 11, 100]) {
        const args = Object.fromEntries(variablesOf(text).map((name) => [name, count]));
        assert.doesNotMatch(bundle.formatPattern(bundle.getMessage(id).value, args), /[{}$]|^\s*$/, id);
      }
    }
  });
}

test("English has its plurals, sizes and times", () => {
  useLanguage("en", catalogue("en"), ["en-US@posix"]);
  const phrases = [t("rows", { count: 1 }), t("rows", { count: 1200 }), bytes(1), bytes(999_999), duration(7200), age(Date.now() / 1000 - 90_000), moment(2 ** 60)];
  assert.deepEqual(phrases.map(String), ["1 row", "1,200 rows", "1 byte", "1 MB", "2 hours", "1 day ago", "?"]);
});

test("a phrase follows a change of language", () => {
  const rows = [1, 2, 5, 21].map((count) => t("rows", { count }));
  useLanguage("ru", catalogue("ru"));
  assert.deepEqual(rows.map(String), ["1 строка", "2 строки", "5 строк", "21 строка"]);
  useLanguage("fa", catalogue("fa"));
  assert.equal(String(rows[3]), "۲۱ سطر");
  assert.equal(String(t("open-title", { title: "a.txt" })), "باز کردن \u2068a.txt\u2069");
});

test("a stranger's text stays text, and cannot turn the line around", () => {
  useLanguage("en", catalogue("en"));
  assert.equal(String(t("open-title", { title: "{ $title } \ue000title\ue000" })), "Open { $title } \ue000title\ue000");
  assert.equal(String(t("open-title", { title: "گزارش" })), "Open \u2068گزارش\u2069");
});

test("a notice may hold another, and one without a code keeps its words", () => {
  useLanguage("en", catalogue("en"));
  const reason = { code: "error-address-newer", args: {}, text: "not these words" };
  const nested = phraseOf({ code: "error-none-followed", args: { place: 2, count: 3, reason } });
  assert.equal(String(nested), "None was followed. Address 2 of 3: The address was made by a newer Lanternshelf. Update the program.");
  assert.equal(String(phraseOf({ text: "the disk is full" })), "The disk is full.");
});

test("the browser's first language that has a catalogue is chosen", () => {
  assert.equal(preferred(["de", "constructor", "en-GB"]), "en");
  assert.equal(preferred(["de", "fa-IR", "en"]), "fa");
  assert.equal(preferred(["zh-Hant-TW"]), "zh");
  assert.equal(preferred([]), "en");
});
