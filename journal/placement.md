# Where the third copy goes

Guards were to hold nothing, so each block needed a third holder among middles and couriers. An upgrade should move only the guards' copies, and a loss
should spread evenly. Three rules were calculated on 40 holders with 512 points each, for three random rings. The figures are seconds of work for the
busiest survivor, when a holder moves its own data in two hours. P4 leaves 1,500, and the mean for six lost is 1,280.

| Rule | 4 of 40 lost | 6 of 40 | 6 middles | Blocks of which an upgrade moves a second copy |
|---|---|---|---|---|
| Two middles and a courier | 1,280 to 1,990 | 1,490 to 2,790 | 4,570 to 4,920 | none |
| The next three on one merged ring | 950 to 1,030 | 1,470 to 1,540 | 1,500 to 1,570 | 23% |
| The merged ring, with at most two of a house | 950 to 1,500 | 1,470 to 1,770 | 2,430 to 2,550 | none |

I had hoped that the merged ring would be even enough to need no fallbacks. It is not: the busiest is 15 to 20% over the mean from the ring alone, and a
wiped disk needs 7,200 s under any rule. Since overflow to fallbacks had to stay, the third rule costs nothing in P4, and it keeps the upgrade small. It
also leaves every block a copy in each house, which repair's witnesses rely on. Fallbacks ignore houses, so a loss in one house spills over both.

The rule is a greedy choice under limits that nest (one for an operator, two for a house, three in all). That is why losing a server changes one member.

## The upgrade

The first plan had guards remove each block after its three proofs. But holders see the missing third copies too, and would have filled their reserves
with them on a network that lacks room. Keeping third copies out of the reserve is safe only while guards still have theirs, so a guard now keeps
everything until the end, and holders ask a few guards whether they are draining. A mark in each store's header was the alternative. It needed a new
format, and new servers would not have had it.
