# B3982: in Chromium, the buffers that the site freed stayed in memory

**Found by** watching each process during a save. An idle tab on `newsroom` grew by 13 MB a second, to 300 MB above its start, so the garbage followed the lane and not the file.

**Cause.** The site freed buffers with `transfer(0)`. A worker that receives 500 MiB in messages of 64 KiB grows by this many MiB, in one run each:

| Each buffer is | Chromium | Firefox | WebKit |
|---|---|---|---|
| Left alone | 102 | 92 | 44 |
| Freed by `transfer(0)` | **530** | 4 | 9 |
| Moved by `structuredClone` | 111 | 54 | |
| Posted on a closed port | 80, and it is not detached | 6 | |
| **Posted on a port whose other end is closed** | 30 | 4 | 9 |

Our reading is that Chromium's own wrapper keeps the memory, while V8 stops counting it and so sees no reason to collect. We did not confirm that in its source. It also explains why [freeing a film's buffers](../films-in-a-browser.md#figures) took more memory.

**Fix.** `js/free.js` does the last, and the saver now frees what it has spooled too. `scripts/page.py --core N memory 400 --noise 15`, in MB above an empty tab:

| | Chromium |
|---|---|
| `transfer(0)`, in the pacer too (our first guess) | 608 |
| The port, with the saver's buffers left alone | 353 |
| **The port, in the saver too** | **272** |

**Cost.** A message for each buffer, which a browser may copy. On the client's thread, those from the sockets follow the lane and not what is read.
