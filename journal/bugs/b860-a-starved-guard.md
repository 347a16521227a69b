# B860: a starved guard seemed to send busy clients less (not found)

**Found by** a model's [check of 3,000 servers](../three-thousand-servers.md) on full cores. Two `newsroom` clients received 14 and 19% less when busy.

**Why that proved nothing.** It compared different moments, and the guards shared their cores with everything else. A guard does the same for a cell of cover as for any other.

**Measured** with three `newsroom` clients at once on one guard, in release builds. Roles were drawn for each slot of 4 s. Each setting had 72 slots, a number fixed beforehand, and in a quarter nobody fetched. Busy loops kept the guard short of its rate.
Figures are in percent of the lane, and each ± is two standard errors. Other work ran on the same cores.

| The guard's core | Busy minus idle | Idle minus idle | All receive, while one fetches | While nobody does |
|---|---|---|---|---|
| With no holder | +0.3 ± 1.1 | -1.1 ± 1.8 | 84 ± 5 | 82 ± 10 |
| With all four couriers | -1.3 ± 4.1 | -1.2 ± 3.8 | 86 ± 3 | 84 ± 6 |

So a starved guard sends everyone less, and the busy client no less than others. Both rows rule out 14%. No code changed.

**Test.** `privacy::starved::b860_…`. Each job holds a guard's processor for 120 ms, and its link is the same busy and idle. The same method shows B1750, B1752 and K21.
