# The page in a browser

The site must show the local page with no logic written twice, from any static server or from one file, in a first download of 1.5 MB. It must tell its server nothing of what is read, and save 1 GB in 300 MB.

## One set of handlers

The reading calls moved to `reading`, behind one function from a name and JSON to JSON. An axum router would have moved less code, but would have put HTTP into the download. The page has two transports, and the site's browser cases are largely the local page's own.

A process blocks while it waits for more of a PDF. A web worker can only do that with shared memory, which needs headers that a static host may not send. Replaying the job with more bytes each time is quadratic in a search. So the 20 functions that gather a page's objects became `async`, and a process polls them once.

Fetching a parser when a PDF is opened would tell the server, and the line, that one was. Everyone fetches all parsers (2.8 MB) after the start. Each browser case fails if the server hears anything later. A new worker for each job costs about 45 ms.

## Size

| The client's module | Packed, kB |
|---|---|
| With `if cfg!(…)` choosing the web worker, in an `async` function. The dead branch kept every parser | 3,409 |
| With `#[cfg]` | 1,329 |
| Telling a file's kind in the parsers' worker, which drops `regex` | 1,173 |
| Functions ordered by name, and not inlined | 4% less |
| `wasm-opt -Oz` or `-Os` | No gain |
| LZMA, with a decoder of 21 kB | 934 |

No single crate of ours is over 90 kB of the rest. The first download is 1,066 kB and the roster.

## Saving

512 MiB went from a worker to a download. The figures are the growth of all of the browser's processes, in MiB.

| Way | Chromium 156 | Firefox 153 | |
|---|---|---|---|
| A blob of blobs | 520 | 1,015 | |
| Blobs passed through IndexedDB | 525 | 356, and no file | We expected this one to win |
| Private file storage (OPFS) | 7 | 8 | A closed tab would leave plaintext for good, and nothing says when the download has ended. The spike found it refused from the disk |
| **`new Response(stream).blob()`** | 82 | 95 | The browser spools it, and deletes it by itself |
| A service worker | Not run | | By its specification, each download would make the browser check the site for an update, which dates the save |

A blob that the page had touched was still in Chromium's profile 24 s later, and gone at 32 s. So a worker makes it and passes on only its address, and is ended 10 s after the handover. From the disk Chromium refuses that address, so there the page must hold the blob (B721).

The real site saved 1 GB exactly on `newsroom`, with a load near 90 on 32 cores. The file was 55% zeros, to fit the test network. Each figure is one run.

| | An empty browser, MB | Most above that, MB | Seconds |
|---|---|---|---|
| Chromium | 301 | 235 | 122 |
| Firefox | 392 | 302 | 110 |
| Firefox, with received buffers freed at once | 367 | 251 | 294, on a busier machine |
| Chromium, the same, with a load of 230 | 313 | 671 | 328 |

So the mark is not met reliably, and we have not found what the high peaks hold. A save of 20 MB in Chromium, with its profile in memory, showed 373 MB. An earlier run in Firefox stopped with "nothing has come for 60 s" while the machine was overloaded.
The very first showed 7.4 GB. That was the test driver: with BiDi on, its memory grows with the link's traffic.

## Asking about a metered line

A question before the start costs every first visit a tap, and a start before the answer costs a metered reader about 1 MB a second. So it starts at once, unless the browser reports a cellular line or a data saver. A screenshot showed an article scrolling the question away, so it now sticks to the top.
The single file always waits, since its reader has shown the line nothing yet and may need bridges. Starting only when the address has a key would show who has one.

## A link at launch (B720)

A link asked for its file at once, even where that names the reader. So did each restart for a new lane or bridges, which we had not noticed.
A question would be answered within seconds, which hides little. So unless a visit's guard reports 65,536 clients, the page waits a random 5 to 60 s of connected time, with a button that ends the wait.
By the crowd's model that is about as good as a pasted key. No game was played with it. On a smaller network, a link misses its 8 s by design.

## What the single file keeps (B813, B721)

Bridges are one more sealed record, padded so that its length does not show them. If anything is sealed, an answer without the passphrase asks before it connects directly.
A private window at the site cannot be told from a first visit, and still connects at once.

The page's blob of a save lasts until it is collected. Large untouched buffers are now meant to bring that on. The case passes without them too, so their gain is not shown. A killed Chromium still leaves its copy: encrypting the spool would not help, since the download needs a plain one.
