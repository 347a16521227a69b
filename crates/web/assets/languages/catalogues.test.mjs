// Run with `node --test`. ESLint's rule in .ci/javascript-tools/texts.mjs checks the scripts' side.

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { test } from "node:test";
import { DETAIL_KINDS } from "../detail-kinds.js";
import { age, bytes, duration, moment } from "../format.js";
import { LANGUAGES, phraseOf, preferred, t, useLanguage } from "../language.js";
import { headerLabel, noteLabel, splitAtMarks } from "../marks.js";
import { SKIPPED, STEPS } from "../review-words.js";
import { FluentBundle, FluentResource } from "../vendor/fluent/index.js";

const CRATES = new URL("../../../", import.meta.url);
const PAGES = ["web/assets/index.html", "browser/site/parts.html"];
/** What stays as it is in every language: comments, commands, the name, and the local page's line for a browser without scripts. */
const NOT_TEXT = /<!--.*?-->|<code[^>]*>.*?<\/code>|<noscript>.*?<\/noscript>|Lanternshelf/gs;
/** The files whose errors a reader can meet at the site. The program's own are matched in web/src/notices. */
const READERS_ERRORS = [
  "article/src/lib.rs", "browse/src/lib.rs", "browse/src/link.rs", "browse/src/search.rs", "client/src/transfer/fetch/mod.rs",
  "document/src/lib.rs", "document/src/mail/mailbox.rs", "document/src/mail/transfer.rs", "format/src/folder/mod.rs",
  "format/src/key.rs", "index/src/lib.rs", "index/src/query.rs", "net/src/bridge.rs", "pdf/src/lib.rs", "zip/src/lib.rs",
];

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
    ...all(/"((?:error|warning|pass)-[a-z0-9-]+)"/g, sources(["net", "runtime", "client", "reading", "web", "browser"].map((it) => `${it}/src`), ".rs")),
  ]);
  assert.deepEqual({ missing: without(used, [...english.keys()]), unused: without([...english.keys()], used) }, { missing: [], unused: [] });
});

test("each kind of identifying detail has a message", () => {
  assert.deepEqual(Object.keys(DETAIL_KINDS), all(/^ +\w+: \w+, "(.*)";$/gm, read("inspect/src/report.rs")));
});

test("each error that a reader can meet has a message", () => {
  const literals = all(/#\[error\(\s*"((?:[^"\\]|\\.)*)"/gs, READERS_ERRORS.map(read).join());
  const hasMessage = (literal) => {
    const pieces = literal.replace(/\\\n */g, "").replaceAll("\\", "").toLowerCase().split(/\{.*?\}\.?/);
    return [...english.values()].some((text) => pieces.every((piece) => text.toLowerCase().includes(piece)));
  };
  assert.ok(literals.length > 70);
  assert.deepEqual(literals.filter((it) => !hasMessage(it)), []);
});

test("each step of a review, and each reason to skip a file, has a message", () => {
  const rust = sources(["sdk/src/source", "summary/src"], ".rs");
  assert.deepEqual(distinct(all(/(?:begin|each_file|on_all_cores)\([^"\n]*"([A-Z][^"]*)"/g, rust)), Object.keys(STEPS).sort());
  const reasons = all(/"([^"]+)"/g, all(/\breason(?::| =\s)(.*)/g, read("sdk/src/source/walk.rs")).join());
  // The page has no output of its own.
  assert.deepEqual(distinct(without(reasons, ["this command's own output"])), Object.keys(SKIPPED).sort());
});

test("each mark that a parser writes has a message", () => {
  useLanguage("en", catalogue("en"));
  const rust = sources(["document/src"], ".rs") + read("format/src/passages.rs");
  const inCalls = (names) => all(/"([a-z' ]+)"/g, all(new RegExp(String.raw`\b(?:${names})\((.*)`, "g"), rust).join());
  const chosen = (path, start) => all(/(?:=> |Some\(|^ +\()"([a-z' ]+)"(?=,|\),)/gm, read(path).split(start)[1].split(/\n\n/)[0]);
  const standIns = [...inCalls(String.raw`draft\.mark|self\.mark`), ...all(/⟦([a-z ]+)⟧/g, rust), ...chosen("document/src/markup/marks.rs", "let kind")];
  const numbered = [
    ...inCalls(String.raw`make_note|set_aside|self\.aside`),
    ...all(/const (?:MARKED_NOTE|TEXT_BOX): &str = "([a-z ]+)"/g, rust),
    ...chosen("document/src/office/word97/mod.rs", "const STORIES"),
    ...chosen("document/src/office/parts.rs", "pub fn read_rest"),
  ];
  const marks = distinct([
    ...standIns.map((it) => `⟦${it}⟧`),
    ...numbered.map((it) => `[${it} 1]`),
    ...inCalls("omit").map((it) => `[${it}, not shown]`),
    ...all(/"(\[[a-z ]+: )"/g, rust),
    ...all(/"\\n(\[[A-Z].*?\])\\n"/g, rust),
  ]);
  assert.ok(marks.length > 40, marks.join());
  for (const mark of marks) {
    const [, found] = splitAtMarks(mark, 1);
    assert.equal(String(found?.phrase), found?.words, mark);
  }
});

test("each header of a mail and each label of a note has a message", () => {
  useLanguage("zh", catalogue("zh"));
  const headers = all(/^ {8}([A-Z]\w+),$/gm, read("document/src/mail/mod.rs")).map((it) => it.replace(/\B(?=[A-Z])/, "-"));
  const rust = read("document/src/sheets/mod.rs") + read("document/src/show.rs") + read("pdf/src/annotations.rs");
  const labels = all(/(?:const \w+: &str = |note\(&format!\()"([A-Z].*?)"/g, rust).map((it) => it.replace("{}", "C5"));
  assert.deepEqual([headers.length, labels.length], [16, 5]);
  assert.doesNotMatch([...headers.map(headerLabel), ...labels.map(noteLabel)].join(), /[a-z]/);
  assert.deepEqual(["constructor", "At home"].map(noteLabel), ["constructor", "At home"]);
});

test("only a mark's own words are translated, and only so many marks", () => {
  useLanguage("es", catalogue("es"));
  const shown = (text, most = 9) => splitAtMarks(text, most).map((it) => it.phrase ?? it).join("");
  assert.equal(shown("[deleted: a picture][slide 2, hidden]⟦picture: hidden⟧"), "[eliminado: a picture][diapositiva 2, oculto]⟦imagen: hidden⟧");
  assert.equal(shown("deleted: [note to self] [copy]"), "deleted: [note to self] [copy]");
  assert.equal(shown("⟦shape⟧⟦shape⟧⟦shape⟧", 2), "⟦forma⟧⟦forma⟧⟦shape⟧");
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
