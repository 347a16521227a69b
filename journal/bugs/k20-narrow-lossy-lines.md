# K20: reply times show recent reads on a narrow, lossy line (open)

**Found by** the simulator's spy ([cache-timing](../cache-timing.md)). The guess there was that a courier has too few samples of each holder's transfers, so that mimicked stalls come in clumps.

**Tried.** Two ways of drawing on other holders' samples, each over 8 seeds of 400 trials, which is good to ±0.02:

| A cached block waits for | Trained AUC |
|---|---|
| One of its holder's last 16 times, as now | 0.64 |
| Its holder's least time plus any holder's stall, the more often the fewer samples it has | 0.62 |
| Any holder's time | 0.63 |

Neither helped, and neither was kept. So samples for each holder are not the cause. Each trial's courier has only about 100 in all, which may be, or the model of how stalls overlap.

Four more ways, against 0.62 on the same test, all made it worse:

| | Trained AUC |
|---|---|
| A mimicked stall holds up the blocks behind it | 0.74 |
| Real and mimicked transfers are padded to the longest sample | 1.00 |
| Or to 250 ms | 1.00 |
| Both get a random delay of up to the longest sample | 1.00 |

So the same padding does not delay the two alike. Why was not traced, and the fault may be the prototype's.

**The test had rotted.** Its 30 servers lacked room for the planted stripes on some seeds, so it stopped before measuring. They now have more.

**Test.** `privacy::cache::known_bug_k20_reply_times_show_nothing_on_a_narrow_lossy_line`.
