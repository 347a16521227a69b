# B800: lost packets mark a visit for its guard and courier

**Found by** [the usher's check](../usher-checked-from-outside.md), which has the cause.

**A first trial.** The usher held a leg's first cell for a fixed time, and then passed one on every tick, so that a late cell left no gap. The game has round trips of 60 ms. The waits are for 1 MiB at 80 ms, over 12 seeds.

| Held for | Named at launch: `reader` with 0.1% and 0.5% loss, and `pocket` | Median wait | With a frozen guard |
|---|---|---|---|
| Nothing | 4.2%, 3.2%, 3.1% | 1.8 s | 5.0 to 5.3 s |
| 150 ms | 0.7%, 0.8%, 1.1% | 1.8 s | 5.3 to 6.7 s |
| 250 ms | 0.7%, 0.7%, 0.9% | 2.2 s | 5.6 to 6.8 s |
| 400 ms | 0.8%, 0.8%, 0.8% | 2.3 s | 6.0 to 7.2 s |

A stranger scores about 0.7%, so it wins the game.

**Why it was not kept.** A loss delays a cell by a tick and 1.25 round trips, so by calculation 150 ms covers only the game's own short links. The holds that cover 140 ms break the 2.3 s of `waits::a_megabyte_…` on 4 and 7 seeds of 12.
The trial also spent a task on each cell, and was never run on real processes.

## The fix

`relay/cushion.rs` gives each cell a time: a tick after the last one's, but at most a tick and 175 ms after it came. That cap keeps a long stall from delaying the leg for good.
A new leg's cells come slowly at first, which would empty the cushion, so each is kept for the whole time until four have come in step. The same follows a cell that comes too late.
Cells wait in the link's own queue, under the server's one bound, and the link's tick takes them out. A `Close` waits behind them, or a draining leg would lose its last cells. No message changes, and an usher on 0.6 still leaks.

| Named among 2 million: the guard / a stranger | At launch | Pasted |
|---|---|---|
| `reader`, 0.1% loss | 0.96% / 0.95% | 0.04% / 0.03% |
| `reader`, 0.5% | 0.80% / 0.57% | 0.50% / 0.04% |
| `pocket`, 0.5% | 1.00% / 1.00% | 0.12% / 0.12% |

All are under the mark of 2%. The second row is still above a stranger's, which was not traced. By calculation, a packet that is lost twice or a round trip of over 140 ms outlasts the cushion ([B2122](b2122-losses-beyond-the-cushion.md)).

| Cost, in seconds at 80 ms | Before | After |
|---|---|---|
| 1 MiB on 12 real servers under `wide_area`: median of 15, test build, busy machine | 2.20 | 2.65 |
| 1 MiB in the simulator, 12 seeds | 1.74 to 1.95 | 2.24 to 2.45 |
| With a frozen courier | 2.4 to 2.7 | 2.9 to 3.2 |
| With a frozen middle | 2.6 to 3.4 | 3.6 to 5.8 |
| With a frozen guard | 5.0 to 5.1 | 5.7 to 5.9 |
| 8 MiB, 4 seeds | 10.3 to 11.7 | 10.8 to 12.3 |
| The same at 140 ms | 11.0 to 12.4 | 12.1 to 13.5 |

With a frozen middle, one seed of 12 is now over the 5 s that `waits::a_megabyte_…` allows. That limit stays. Its limit with no fault went from 2.3 to 2.75 s, which is two cushions more.
An usher also needs about 200 kB for each visitor on `sprint`. The spies' game was not played on real processes.

**Tests.** `privacy::collusion::losses::lost_packets_tell_…`, and those of `cushion` and `queue`.
