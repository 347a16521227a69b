# B1751: a starved client's batches leave later when it is busy (open)

**Found by** a model tester, with [twins](../twins-on-calm-and-starved-cores.md).

**Cause.** After work has run, the whole session waits until the others have had as much. No priority within it changes that.

**Tried,** on `sprint` beside 30 loops. The score is the AUC of the worst jitter in 2 s, on 24 to 28 windows of each kind, so it is good to about ±0.15.

| | Score | Fetch, kB/s |
|---|---|---|
| Before | 0.81, and 0.78 beside only 10 loops | 810 |
| Work sleeps, to use 15% of what the beat does | 0.88 | 93 |
| Niceness 19, kept for [B1750](b1750-a-starved-client-shows-demand.md) | 0.72 and 0.60 | 760 |
| That, and a thread that always spins, so that the share is always used | 0.77 | 710 |

The sleep made both twins' work equal, at 0.3% of a core, and did not help. So the length of single steps probably tells, and not their sum. Splitting them was not tried, nor a process of its own for the beat.

**Wrong guess.** The sleep first scored 0.5 to 0.6. The twins then swapped roles every 6 s, so the idle one was probably still working off its last fetch.

**Test.** `starving::known_bug_b1751_…`, which needs a calm core and runs only when asked for. The beat waited 13.6 s while busy, against 8.6.
