# K6: does demand tip a step-down when processors run short?

**Found by** the history check, once: behind a starved guard, the busy twin stepped down and the idle one did not ([history-checker](../history-checker.md)). The twins' guard was then given priority, which took the case out of the check.

**Why one pair cannot tell.** Near the limit of 85%, luck makes any two clients differ. A leak would be that they differ more one way than the other.

**The case is back** as `scripts/starved_twins.py`, on real processes. It freezes the guards for 60 to 110 ms at a time, and steers how often until about half of the clients step down. Each case ran once, on a machine that other work kept full.

| Case | Pairs | Only the idle twin stepped down | Only the busy one | p |
|---|---|---|---|---|
| `guard` | 96 | 18 | 17 | 1.00 |
| `planted`: the guards are frozen for 5% more of the time for busy twins | 96 | 7 | 44 | under 0.001 |
| `client`: each pair shares a processor with three busy loops | 32 | 0 | 0 | |

In the last case the busy twin sent 99.99% of what the idle one did, at the median. A tester's 252 earlier pairs gave 33 and 40.

**Result.** We found no leak, and changed nothing in the product. A smaller lean than the planted one could hide in 96 pairs. The planted twins run one kind after the other, so their pairs are less independent than that p assumes.
A client under a hard quota of processor time, which stops all its threads once work has used it up, was not tried.
