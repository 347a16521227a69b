# A fetch, hop by hop

**Problem.** [Among 3,000 servers](where-the-time-goes.md) a file's head took 1.06 s, of a floor of 0.4, and nothing could divide the rest. Two earlier traces were patches that were thrown away.

**Decision.** The cargo feature `trace` logs each cell as it leaves and arrives, and what a client asks and gets. `scripts/hops.py` joins the lines by the last bytes of each cell's tag.
Such a log links a reader to its reads, so a test searches the default program for the trace's words (R15).

| Option | Verdict |
|---|---|
| A log level | Whoever can set a variable on a server could then trace it |
| Ids that travel in cells | It changes the sizes that are being measured |
| Hooks in each layer's cipher, as the patch had | `shelf-circuit` touches no file or clock. Layers come off in place, so the link sees both tags anyway |

## Where the time goes

`hops.py run --servers 240 --visitors 16`: 200 KB in the burst, with 80 ms round trips and no fault, on eight calm cores. Three in five of a courier's holders are cold, and so are nearly all of its links.
Each column is one run of about 190 fetches. "Before" is 524657ab.

| Mean ms of a fetch's first answer | Floor | Before | With [cheap changes of tail](changes-of-tail.md) |
|---|--:|--:|--:|
| At the client, for its tick | | 26 | 46 |
| Up four links | 160 | 217 | 220 |
| At the guard, usher and middle, for their ticks | | 56 | 58 |
| **At the courier:** holders, and its tick | 80 | **328** | **333** |
| To the middle | 40 | 63 | 65 |
| **At the middle** | | **83** | **43** |
| Down two links | 80 | 109 | 111 |
| At the usher and guard | | 51 | 55 |
| To the client. Its line takes 36 ms over a batch | 40 | 77 | 76 |
| From then until the last byte | 230 | 380 | 338 |
| The fetch: median / p90 / p99, s | 0.63 | 1.28 / 1.94 / 2.39 | 1.29 / 1.53 / 2.23 |

A link takes about 13 ms more than its 40, for the heartbeat of whoever reads it. The client's own hold and the line make up the rest. In the second run the delay line was over 0.26 s late for one packet in a hundred.
