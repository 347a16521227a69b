# What tabs share

Seven bugs left a tab connected directly although its reader had set bridges (B1133, B1169, B1341, B1502, B1947, B3014 and their like). Each fix added a message or a stored flag, in the page or in the worker. Tabs also passed the day's ration together (B3013).

## What a local file can share

Two tabs of one file and one of another, under WebDriver, which relaxes Firefox's separation of local files.

| | Chromium | Firefox | WebKitGTK 2.50 |
|---|---|---|---|
| `BroadcastChannel`, between pages | yes | yes | **no** |
| `localStorage` and its event | yes | yes | yes |
| IndexedDB, between tabs | yes | yes | yes |
| IndexedDB, between a page and its worker | yes | yes | **no** (B3220) |
| Web Locks, between all pages and workers | yes | yes | yes |

## Options

| Way | Why not |
|---|---|
| The `storage` event in place of the channel | Still a message, which a thawing worker does not get in time. Workers cannot read `localStorage` |
| A stored counter, read before each dial | Our first plan. But the single file must store nothing without a passphrase, erasing must leave nothing, and a full or cleared storage caused two of the seven |
| One client for all tabs, in a shared worker | Not tried. It would also end the cost of several steady lanes, but it changes saves and parsers too |
| **Locks** | State that any worker can read at any moment, that is never on the disk, and that ends with its tab |

`js/way.js` runs in the worker, and alone grants dials. Each tab holds two locks, and a tab that erases or sets bridges takes those of the others before it reports success. A dial needs both locks, and no stored bridges that are new to the tab. Losing a lock closes the links at once, without the page.
The channel stays for two jobs: it brings bridges that a full disk could not store, and tabs of 0.7 know nothing else. It can never allow a direct connection.

A lock's name says nothing of bridges, since other local files can list it. They can also take it, and so stop the tab, as they could with a message.

## The ration

Writing a whole visit into the record at its start is simplest. But a tab gets no warning before it closes, so five short loads would spend the day, where 65 fit now.
Numbered locks, one for each of the day's five visits, can pass the ration when a later visit outlasts an earlier one. So a tab takes a lock and then counts all of them, which can only err on the high side. Tabs take turns at that, or those that wake together would all refuse.
A frozen tab keeps its locks, and on a phone four forgotten tabs would end all visits. So a booking names its time, is renewed each minute, and lapses after twelve. No test covers that lapse.
