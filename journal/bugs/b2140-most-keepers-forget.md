# B2140: a token pays again if most keepers do not know it and the rest are away (narrowed from 6 to 18)

**Found by** the model that fixed B1862, which moved the line from one keeper to six.

**Cause.** When the whole fleet starts with a zone down, six keepers must be enough ([B2320](b2320-gap-never-closes.md)). One group that had lost its keepers passed for such a start.

**Fix** (`spread/gap.rs`). A holder keeps many groups, and so can tell the two apart. If an eighth of its groups, and at least two, have nobody who knows, six will do. Otherwise such a group waits for 18.
The roster and the ranking were also taken in under two locks. A comparison that ended between them would have found no rightful keepers, and closed the gap. It is now one.

**What failed.** A line at 18 everywhere caused B2320. Waiting for all 24 held against 23 empty keepers, but a group then stayed shut with 21 of its keepers back, 20 of them knowing the token. That failed B2026's test: a keeper that restarts cannot tell what it has missed.
The first build of that held against 6 empty keepers but not against 23. The likely reason is that those who return compare with each other before the rest have a roster with them in it, so many groups seemed dark. It passed once a keeper's word that it has no gap counted before the comparison. That takes three keepers, so that one liar cannot hold up a fleet's start.

**Cost.** A group whose keepers were all revoked waits until 18 new ones run. So does one whose keepers all come late in a slow start of the fleet. In a model of 100 such starts without a third, with no real code, these many of the 1,024 groups waited on average:

| Holders | Before | After | If it took three dark groups |
|---|---|---|---|
| 1,000 | 0.02 | 0.04 | |
| 2,000 | 0.02 | 0.07 | 0.15 (20 starts) |
| 5,461 | 0 | 0.49 | 15 (20 starts, 6,667 holders) |

**What stays open.** From 18 to 23, the attempt above failed. If all 24 lose their disks, no machine differs from one in a network where the token is unspent. Signing breaks T3 in one, and refusing breaks T4 in the other. Only keeping each token on over a tenth of the holders would help, and four dishonest witnesses would still spend it twice. A random tenth holds all 24 less than once in 10^24.
By reasoning, six still do if a second group of theirs is dark too, or if one of them was cut off and never saw itself dropped.

**Tests.** In `keepers`: `a_token_stays_spent_when_the_only_keepers_to_return_…`, `…_as_the_other_keepers_fall_silent`, `every_group_goes_on_when_the_fleet_returns_one_by_one_…` and `known_bug_b2140_…`.
