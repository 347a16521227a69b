# B3802: some blocks are a spare copy short, with no fault (open)

**Found by** `check_history.py quiet`, which reads the spare copies from real disks. [The manual](../../docs/reference/spare-copies.md) says that every block has three until half of the slots are used, and two up to 60%.

| Holders | Slots of each | Nearly empty: blocks with two | At 55%: blocks with one |
|---|---|---|---|
| 40 | 432 | 55 of 720 (7.6%) | 48 of 3,096 (1.6%) |
| 120 | 269 | 12 of 768 (1.6%) | 71 of 5,808 (1.2%) |
| 120 | 810 | 37 of 768 (4.8%) | 117 of 17,520 (0.7%) |

No block had none in these runs (see also [a later one](../outside-check-0.8-third.md)), and a restart of every server changed little. The first row leaves out four more whose second keeper also held the block for a while. The other two are the same case with 180 servers.

**Cause, from reading.** Each giver draws its keeper alone, and a keeper takes a second claim to a block without saying so, which keeps it secret (C4). So two copies can be one.
Among *n* holders that strikes about 3/*n* of the blocks in an empty network: 8% and 2.5% here, and 0.15% among 2,000. At 55% it explains 1.6% and 0.5%.
The simulator's `b1804_…` knows this and allows one block in twenty, and `raid_odds.py` draws keepers in the same way, so the odds that the manual gives still hold. But it says "every block".

The rest at 55% is probably keepers that are fuller than most, and give up a second copy that nobody replaces. Stores were 43 to 68% saved blocks in the second row, and 47 to 62% in the third. That was not traced, nor was the 4.8%.

**An untried fix.** Split the holders in three by their ids, and let each of a block's givers draw from another third. No keeper need say anything.

**Test.** `check_history.py quiet` reports SPARES as broken. The judge has no excuse for it.
