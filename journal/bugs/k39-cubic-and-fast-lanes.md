# K39: without BBR, a lossy path cannot carry a fast lane (open)

**Found by** a model's [first run between machines](../congestion.md), which has the cause.

**Measured** on Linux, with plain TCP at 80 ms and 0.5% loss, for 15 s each. A `desk` link needs 0.54 MB/s, and a `newsroom` link 8.7.

| Connections | MB/s |
|---|---|
| One with CUBIC, or with Reno | 0.28, 0.31 |
| One with BBR, paced to 6 | 5.56 |
| 2, 4, 8 and 16 with CUBIC | 0.58, 1.14, 2.46, 4.03 |

**Why it stays.** The system sets that limit, so nothing that a link does on one connection can pass it. Reno, which any user may choose, is no better. `newsroom` would need about 32 connections on each hop.
That is a new kind of link, whose packets would have to be measured anew, and it was not built. A client may not slow down instead (R8).

**Test.** `guard_changes::known_bug_k39_…`.
