# B2122: a long loss showed at the guard

**Found by** the model that fixed [B800](b800-lost-packets-mark-a-visit.md), by calculation.

**How it shows.** A cell that is later than the usher's cushion leaves a gap.

**Tried.** A deeper cushion, in the spies' game with every loss delayed as at a round trip of 240 ms. The scores are the share named at launch among 2 million, for the guard and for a stranger.

| Beyond a tick | `reader`, 0.1% loss | `reader`, 0.5% | `pocket`, 0.5% | 1 MiB at 80 ms, six seeds |
|---|---|---|---|---|
| 175 ms, as it is | 0.92 / 0.81% | 0.70 / 0.63% | 0.63 / 0.60% | 2.25 to 2.40 s |
| 300 ms | 0.77 / 0.71% | 0.57 / 0.59% | 0.61 / 0.64% | 2.45 to 2.60 s |
| 475 ms | | | | 2.85 to 3.00 s |

**Why it was not kept.** The game shows no gain beyond its noise, and all scores are under its mark of 2%. A better spy may do more, since the gap is there. The deepest breaks the limit of 2.75 s, and no depth covers every loss.

**Fix.** [The middle ticks](../the-middle-ticks-down.md), so no loss leaves a gap.

**Test.** `circuit::tests::b2122_…`.
