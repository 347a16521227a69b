# B800: lost packets mark a visit for its guard and courier (open)

**Found by** [the usher's check](../usher-checked-from-outside.md), which has the cause.

**Tried.** The usher held a leg's first cell for a fixed time, and then passed one on every tick, so that a late cell left no gap. The game has round trips of 60 ms. The waits are for 1 MiB at 80 ms, over 12 seeds.

| Held for | Named at launch: `reader` with 0.1% and 0.5% loss, and `pocket` | Median wait | With a frozen guard |
|---|---|---|---|
| Nothing | 4.2%, 3.2%, 3.1% | 1.8 s | 5.0 to 5.3 s |
| 150 ms | 0.7%, 0.8%, 1.1% | 1.8 s | 5.3 to 6.7 s |
| 250 ms | 0.7%, 0.7%, 0.9% | 2.2 s | 5.6 to 6.8 s |
| 400 ms | 0.8%, 0.8%, 0.8% | 2.3 s | 6.0 to 7.2 s |

A stranger scores about 0.7%, so it wins the game.

**Why it was not kept.** A loss delays a cell by a tick and 1.25 round trips, so by calculation 150 ms covers only the game's own short links. The holds that cover 140 ms break the 2.3 s of `waits::a_megabyte_…` on 4 and 7 seeds of 12.
The trial also spent a task on each cell, and was never run on real processes. This is the fix to build, if 0.4 s may be spent on it.

**Test.** `privacy::collusion::losses::known_bug_b800_…`.
