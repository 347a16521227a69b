# B5260: one address kept the middles full through other guards

**Found by** `guards::one_address_cannot_take_all_the_middles_bandwidth`, when B5021's fix moved its timing. Two of twenty newcomers waited 12 and 23 s. With 0.8, two of twelve seeds had a newcomer who waited 12 s.

**Causes.** We logged each cut. A guard whose newcomer found the middles full ended the greedy address's newest links, and most of those ran no leg.
And the address's links at the other guards took whatever was freed. Once it held little at the newcomer's guard, nothing more could give way.

| Change | Seeds | The slowest of twenty newcomers |
|---|--:|---|
| 0.8 | 12 | 2.6 to 12.2 s |
| B5021's fix | 12 | 2.6 to 23 s |
| Only links that run legs give way for room further on | 12 | 2.3 to 30 s |
| That, and one cut a second at most | 24 | 3.9 to 25 s |
| **The first, and an address with over half of a guard gives way when its own legs are refused** | 24 | **2.0 to 3.9 s** |

**A wrong guess:** that a burst of cuts used up what a guard had to give. Pacing them passed the test's own seed by luck, and was worse on the rest.

**Cost.** An honest address with over half of a guard loses links down to that half, if one of them finds no room for any leg.

**Tests.** That one, unchanged, and `sources::b5260_…`.
