# B1750: a starved client sends less when it is busy (much smaller, still open)

**Found by** a model tester, with [twins](../twins-on-calm-and-starved-cores.md). Beside 34 busy loops on its core, a busy `newsroom` client sent a third less.

**Cause.** Linux shares a core between sessions first. Work and beat had the same weight within the client's share, so work took half, and the beat skipped ticks.

**Fix.** Once the beat waits for a core 30% of the time, all other threads get niceness 19 (`starving.rs`).

Debug builds on `newsroom`, two clients on one core, 6 to 10 slots of 4 s. Each ± is 2.1 standard errors. The host's noise varied between runs.

| | Loops | The busy twin sends, % | Its fetch, kB/s |
|---|---|---|---|
| Before | 22 | -42 ± 7 and -55 ± 11 | 6,600 and 4,300 |
| | 26 | -60 ± 6 | 6,000 |
| Work sleeps, to use 15% of what the beat does | 22 | -7 ± 4 | 1,000 |
| Niceness 10 | 22 | -13 ± 7 | 1,100 |
| **Niceness 19** | 4 | -0.2 ± 0.2 | 7,400 |
| | 14 | -1.1 ± 1.0 | 5,700 |
| | 22 | -2.8 ± 0.7 and -4.2 ± 2.6 | 540 and 950 |
| | 26 | -3.5 ± 2.1 | None in 5 s |

**What failed.** The first version lowered work everywhere. With 16 loops in the client's own session, that stopped the fetch and made a difference of -22 ± 34%, where there had been none. The beat probably waited for locks that work held. So it now acts only where the client's session has a share of its own.

**Cost.** A fetch gets only what the beat leaves, which can be nothing. Work stays low until the client restarts.

**Left.** The last 3%, and up to 4 s before work is lowered. Nothing changes under a control group for the processor, as in a container and on many desktops, nor for the SDK or on other systems.

**Tests.** `starving::b1750_…` checks the threads' priorities on a real client, and not its rate. It fails on a build from before the fix.
`privacy::starved::known_bug_b1750_…` shows what is left. Where nothing lowers the work, and each job holds the processor for 120 ms, a busy `desk` client sends 68 batches of 120.
