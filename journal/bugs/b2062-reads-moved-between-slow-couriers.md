# B2062: reads moved between two couriers that both waited for holders

**Found by** `overload_does_not_feed_itself…`, when the random stream moved. Holders served 1.45 blocks for each that was needed. c96b95fa gives 1.44 on seed 18.

**Cause, from a trace.** 339 reads, 7 of 48 MB, were asked for as moved from a slow courier. A late read stays only while the other circuit is late too, and that counted only the age of its open reads.
One that had just had a slow answer passed for prompt.

**Fix.** A circuit with open reads is also late while its latest answer shows slow holders.

| | Blocks served for each | Slowest reader on its own lane |
|---|---|---|
| c96b95fa, 21 seeds | 1.25 to 1.44 | 0.41 to 0.49 |
| With the fix, 12 seeds | 1.28 to 1.36 | 0.45 to 0.50 |

**Cost.** A courier that sits on a read keeps it until the other has answered promptly, or has nothing left to read.

**Test.** That one, with the same demand and seed. B590's demand of 0.45 is now met on all six of its seeds, one of them narrowly, so its test is an ordinary one. Tails' ends still lose blocks.

The same scene shows [B2063](b2063-full-middles.md).
