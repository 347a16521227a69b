# Saves that outlast a tab

A phone closes a background tab at will, and the site then began a save again and forgot its follows. A save that met an outage waited for a press. Keys are public, so nothing that a key alone opens or recognises may stay in the browser.

## What is kept

| Way | Why not |
|---|---|
| The network's own pieces | The file's key opens them |
| The bytes that go to the download | A folder's zip ends with every member's checksum, so it cannot be taken up in the middle, and a later version may write it differently |
| Content, while the same bytes also go to the browser's spool | A killed browser leaves the spool in the clear (B721), and phones kill browsers |
| **Content, and nothing to the spool until all has come** | Chosen. It costs one more pass over the disk |

The cursor that reads a download asks at each step whether its receiver keeps parts. So a passphrase can be given in the middle of a save, and only what came before it is fetched again after a reload.
There is no index of parts. A part is there if it decrypts, which also finds damage, and costs one read of all that is kept at each resumption.

## Padding

Taking the whole padded size at the start, as the program does for stories, would show the file's size class at once. Growing by steps shows only how far the save has come, which follows from the time and the lane. Four steps to a doubling waste at most a quarter.
The order in which a browser wrote its files may still tell parts from noise. That gives the progress to a MiB, and the size only of a save that was complete and not yet handed over.

## Off the client's thread

Argon2id takes 64 MiB, which a WebAssembly module never gives back, and would stop the links for about a second in the middle of a visit. So a second copy of the module does it, in a worker that then ends. Parts are sealed by WebCrypto: by [an earlier figure](browser-client.md) the module would hold its thread for 12 ms at each MiB, and only while its reader saves.

## Tabs

Each tab stores only the follows that it has added or dropped, in one transaction. What is known of the feeds' entries is the last writer's, so another tab's stories can show as new twice. A lock for each save keeps two tabs from fetching it.
A part is written only if the vault exists in the same transaction, so erasing wins over a running save. Cancelling did not at first: a test found noise being written after the removal.

## Memory

`scripts/page.py memory 200 --kept` in Chromium, one run each at a load of about 80. Both files were exact.

| | MB above an empty tab |
|---|---|
| With the first 128 MiB in memory at the handover, as for any save | 602 |
| With all of a large kept save spooled | **367**, against a mark of 300 |

The second hides about as much, since its spool begins only seconds before the download itself. A save that is not kept still holds 128 MiB, which spares it a copy on the disk for minutes or hours (B721).
With a file of zeros, the renderer grew by 160 MB in the first 35 MB, and then stayed level. We take that for the copies that IndexedDB makes of each part, which wait for the garbage collector, and did not trace it.

Later runs had one core, and files that are partly zeros, to fit a small network. That makes them arrive faster than their lane.

| `scripts/page.py memory` | MB above an empty tab |
|---|---|
| `200 --noise 30 --kept --lane desk` | 284 |
| `1000 --noise 15 --kept` | **515** |
| `600 --noise 15 --lane desk` | **459** |
| `1000 --noise 15` | **643** |

In the third, the browser's process grew by the 128 MiB that stay in memory. The renderer grew by 220 MB meanwhile, and then fell by 160 at once, so the peak is garbage. A film took less when its buffers were [not freed by hand](films-in-a-browser.md#figures). The same for this save gave 446 MB, which is no gain.
The kept gigabyte went at only 0.6 MB/s, on a busy disk.

That garbage was [our own way of freeing buffers](bugs/b3982-freed-buffers-stay-in-chromium.md). With its fix, one run each, and all exact:

| `scripts/page.py memory` | Before | After |
|---|---|---|
| Chromium on one core, `1000 --noise 15` | 643 | **306,** against a mark of 300. 138 of them are the part that stays in memory |
| Chromium, `200 --noise 30 --kept --lane desk` | 257 | 71, from an empty tab that was 35 larger |
| Firefox, `160 --noise 5 --lane desk` | 413 | **400** |
| Firefox, `250 --noise 10` | 537, in 11 s | **510,** in 15 s |
| WebKit, `160 --noise 5 --lane desk` | 456 | **405** |
| WebKit, `250 --noise 10` | 969 | **845** |

Firefox and WebKit grow mostly near the end, which was not traced. On overloaded cores neither had finished the 250 MB on `newsroom` after four minutes. That was not tried without the fix.
The kept gigabyte was stopped after five minutes, on a disk that had filled. It had stayed under 380 MB in all, or about 130 above an empty tab.

## Reloads and an outage

`scripts/page.py --core N --raids resume 200`, on `desk` at 80 ms: two reloads, and a minute offline that ends with a new address. The file was exact after 490 s, against a floor of 441, and the save was given 0.84% twice. That leaves out what the client had read ahead at each reload.
