# B3101: overloaded holders sent a third more than readers needed

**Found by** two tests in `capped_holders`, when the random stream moved. The slowest of 36 readers got 0.43 of its lane, where they demand 0.45. Version 0.7 fails them on most shifted seeds too.

**Causes.** We logged each read at its courier, and each port. All twelve holders' ports were 95 to 99% full, so only less waste could help. Holders served 1.36 blocks for each that was needed. Hedges (11) and rebuilds (0) did not matter.

1. A client cuts its last queued blocks between two couriers, so that both circuits end together. Each slice makes holders send three whole blocks. With slow holders the lane is idle anyway, so that gained nothing.
2. A courier ran all its reads at once, and each asked busy holders again every 150 ms. Luck chose who got a block. When a tail ended, its reads held a block or two each, which the next courier loaded again.

**Fix.** Once a fetch has read 64 KB, it leaves blocks whole while one of its circuits shows slow holders.
A courier that is surely crowded runs its reads in order, under a limit that follows holders' refusals. That is the mechanism that visits had, now `ReadLimit`. After 2 s in line a read runs anyway.

| Change | Seeds | Slowest reader | Median | Blocks served for each |
|---|---|---|---|---|
| None | 3, 4 | 0.43, 0.45 | 0.48, 0.51 | 1.34 to 1.36 |
| Only a fixed limit of 5 reads | 3, 4 | 0.46, 0.48 | 0.52, 0.53 | 1.26 to 1.27 |
| Only whole blocks, on a circuit that is itself slow | 3, 4 | 0.48, 0.49 | 0.54 | 1.24 to 1.26 |
| Whole blocks if one is slow and none was prompt | 3 to 26 | 0.44 to 0.49 | 0.49 to 0.55 | 1.22 to 1.34 |
| Whole blocks if one is slow | 6, 18, 20, 24 | 0.46 to 0.49 | 0.51 to 0.54 | 1.24 to 1.31 |
| **As built:** that, and the limit | 3 to 8, 18, 20, 24 | **0.47 to 0.53** | 0.54 to 0.59 | 1.12 to 1.22 |

The test of seed 3 gives 0.50 to 0.51 with `SEED_SHIFT` at 10, 20 and 30.
The last three rows include [B2063](b2063-full-middles.md)'s fix, which takes a little from calls.

**Not kept.** These were switches in a trial build, on four seeds each.

- Handing an unanswered read over whole at a tail's end moved the slowest reader by 0.01 or less on average, which is noise.
- Asking busy holders every 400 ms changed nothing, as in [B42](b42-busy-readers-collapse-holders.md).
- A least limit of 3 was a little worse than 4.
- Fixed limits of 4 or 5 did as well as the one that follows refusals, but suit only a fleet of this size.

**Wrong guess.** Background traffic from larger disks or second seals. Nothing is published during the fetches, and blocks for readers explain about nine tenths of what middles' calls send. We did not bisect.

**Cost.** In a crowd, any read may wait 2 s at its courier, even one whose blocks are popular and cached. A large fetch with one slow courier may end up to a block's time later. The limit has not been measured on a large fleet or on real processes.

**What is left.** Tails' ends still lose blocks. And where middles are nine tenths full, a leg whose courier has no room gives up its middle for a spare, if the roster calls the spare's middle roomy. Full middles then refuse one spare after another.
In 48 runs of the tests' set-up, the longest time on one circuit was 7.5 s, where the set-up allows 10. One run of the tests is reported to have passed that, and we could not repeat it.

A leg cannot keep its place until the spare has one, since a link may run only two. We tried having a steady leg always stay, and ask another courier. Middles then refused nothing, but each refusal cost a beat. With 36 idle readers for 90 s, on four seeds:

| A leg that a courier refuses | Middles' refusals | Seconds on one circuit, of 3,240 |
|---|---|---|
| **Gives way to a spare, as now** | 22 to 34 | **0 to 24** |
| Stays | 0 | 108 to 134 |

So it was not kept. `known_bug_b3101_…` shows what is left.

**Tests.** `overload_does_not_feed_itself…` and `b590_…`, both unchanged.
