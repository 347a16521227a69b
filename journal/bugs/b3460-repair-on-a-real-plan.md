# B3460: repair was late at a real plan's ratio of port to steady rate (fixed)

With 20 TB a month and 1 Gbit/s, the port is 55 times the steady rate. Scaled down to the simulator, a tenth healed in 160 s or more, where P4 allows 120 ([purses](../purses.md)).

**The floor** is 71 s. The verdict takes 22, and each of 12 survivors then sends 283 blocks at the 189 KB/s that repair may have of its port.

**Trace.** We printed each holder's blocks and every kind of call, each 5 s. Holders had sent 6,100 blocks when 4,100 had been received. Three things were set by the steady rate, and stayed so in a burst:

1. **Credit.** A cap kept unused credit for as long as two blocks take at the rate that it *started* with: 54 s. In a burst that was 10 MB. So a sender granted every pull at once, the replies queued in the throttle, and they came after their callers had given up.
2. **Waits.** A pull's patience, and the rest after one that failed, went by a block's time at that rate too: 27 s.
3. **Debt.** Probes and digests had emptied the purse of calls, as busy readers can at full size. The throttle's debt was then paid off at the old rate, so the first offers came 15 to 30 s late.

| Follows the rate | Healed in, on seed 1 |
|---|---|
| Nothing | Over 180 s |
| Waits alone | Over 180 s |
| Credit alone | 120 s |
| Credit and waits | 115 s |
| Those, and the debt of repair's own caps (not kept) | 115 s |
| **Credit, waits and the throttle's debt** | **95 s**, and 95 and 100 on seeds 11 and 12 |

Healing was looked at every 5 s. The earlier guess, that probes use up the steady rate, was the smallest of the three. An earlier try at the debt had seemed to do harm, since the flood of replies then only began sooner.

At full size a block takes 45 ms at the steady rate, so the first two causes belong to the scaled test and to very small plans.

**Test.** `plans::b3460_…`, which was an expected failure.
