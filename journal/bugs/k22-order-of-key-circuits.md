# K22: an idle and a busy twin ran different key circuits

**Found by** the simulator's twins, in one pair of 16 ([fast-start-privacy](../fast-start-privacy.md)). It was put down to the simulator's shared random draws, and not traced.

**Cause.** A fast link builds six key circuits at once and ran whichever two were ready first. That is decided by where the relays' ticks fall, so any two runs could differ, and nothing showed that demand had no part in it.
Twelve idle clients with one secret ran two different sets. Feed circuits already went in the order of their paths.

**Fix.** Key circuits do too. A later path goes first only when the earlier one has failed, is said to be stalled, or is 0.6 s behind.

**Cost.** A fast start's first bytes wait for the first two paths and not the quickest two, for at most 0.6 s.

**Tests.** `fast_start::path_order`, which fails without the fix. The old expected-to-fail test, over 64 pairs, never reached its comparison: it wanted a whole story within 30 s. It now takes a title as proof of work, and is
`feeds::twins::twins_send_the_same_frames_on_every_seed`.
All 64 pairs agree. At first 11 did not, either way round; where we looked, the last circuit's `Extend` fell on the other side of the end of the watch. A frame that one twin sends before the last second must now be matched by the other within the whole watch.

**The first limit was too short.** With 0.3 s the test passed on its seed, and failed once other fixes had changed the run. On `pocket`, sound paths differed by that much. With 0.6 s it holds on its seed and on 30 fresh ones.
