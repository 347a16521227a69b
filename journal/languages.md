# Six languages in the page

Most readers have only a phone, and many read no English. The texts were spread over 50 scripts, two pages and a dozen crates' errors. The site may not tell its server a reader's language, store anything new, or grow much, and a language may not change what the link does.

## A phrase finds its words when it is shown

The usual way to change language is to store the choice and reload. At the site a reload begins a new visit, which a watcher sees and the day's ration pays for, and a stored choice tells whoever searches the phone. So `t` returns a phrase, and `phrases.js` remembers by weak references where each is shown. A change rewrites those nodes, and a film goes on playing. The price is that a reader whose browser has another language chooses again at each load.

Fluent chooses plurals and writes digits. It sees only numbers: every other argument is put in afterwards, so it can be an element, and a stranger's title cannot be taken for syntax. Fluent's own isolation is off. An argument is isolated only in a right-to-left page, or if it has right-to-left letters, so English texts kept their exact characters and no existing check had to change its words.

## Errors

A `Notice` has a code, arguments and the English that the commands print. Warnings get their code where they are made. Errors cross wrappers marked `transparent`, which hide their type, so `reading/src/refusal.rs` compares an error with each known value's own words. A test keeps those words and the English catalogue alike. An error with no code shows in English, under a translated label.

## Size

Bytes of the site before its first fetch, without the roster, with the same client:

| | Page and script | With the client |
|---|---|---|
| One catalogue inside the page, and the script plain | 187,818 | 1,486,000 |
| Six so (computed from four, at 19 to 25 kB each when packed) | about 340,000 | about 1,640,000 |
| **The script and six catalogues as one packed part** | 179,224 | 1,481,000 |

Three things pay for the languages. The script packs from 122 to 48 kB. Writing each id once saves about 6 kB a language. Messages that only the local page uses are left out. The part runs as an inline script whose hash is in the page's policy, so nothing else can take its place. It costs one more round trip before the client's download begins, which was not timed. The codes add 4.7 kB to the client.

LZMA packed four catalogues to 66 kB against gzip's 88, but its unpacker is WebAssembly, and a browser without that must still be told so. Fetching only the reader's language would tell the server.

## Wrong guesses

- Intl writes "kB" in Latin letters for Persian, and those swapped places with the date beside them. Right-to-left pages spell the unit out.
- A plain menu took a whole row of a phone's first screen. It is now a globe.
- WebKitGTK's window cannot be 390 pixels wide, so the fit is checked only in Chromium and Firefox.

## The rest of the texts

At first the words about passes and costs, the review, most of the SDK's errors and a preview's markers stayed in English. They took 242 more messages.

**The program's errors** get their codes in `web/src/notices`, by a `match` on each type. Comparing words, as the site does, cannot give an argument, and misses a new variant in silence. A `match` does not build until the variant has a code or is said to have none. A test fills each English message in, and compares it with what the commands print. The wallet, the allowance and a cost make a `Notice` and print its text, so their branches are written once.

A third way was weighed and not built: the page could match the client's English against the English catalogue, as patterns. It needs no Rust, but a file's name could then choose where a message splits.

**Markers** are written inside a document's text by the confined parsers, and the commands print the same text. Sending them apart would have changed every parser, the search's snippets and the worker's protocol. So `marks.js` finds them by their English words, and replaces only those words. An author could always type a marker, and now that text is translated too. The original stays as a tooltip, and plain text and CSV files are left alone. A preview translates 20,000 at most, since each is an element.

**Size.** The site had taken every message that starts with `error-` or `warning-`. Now it takes only those whose code is in its client's WebAssembly, and none about passes.

| Bytes | Before | After |
|---|---|---|
| The script and six catalogues, packed | 127,533 | 133,079 |
| The client, packed | 1,043,345 | 1,046,885 |

That is 9 kB on a first download of 1.46 MB, which was not measured again with 3,000 servers.

## What is left

No person has read a translation. Chinese is in simplified characters only, and was not seen on a screen, for want of a font. [The manual](../docs/reference/languages.md#still-in-english) lists what is still English. A few errors name a command's flag where the page has a control instead.

Seven planted faults were each caught: a missing, an unused and a malformed message, a plural that the language lacks, bare text in HTML and in a script, and a wrong argument. So were seven more in Rust: two new markers, a label, a step, a reason to skip, a reworded error and a new code.
