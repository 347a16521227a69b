# B1703: "full" after large holders die (open)

**Found by** a model tester, in one run.

**How it showed.** After three large holders of an uneven network died, a publish of 1,000 bytes heard "full". On 0.6 it got a key.

**Cause,** by reading. The loss lowers the ring's bound, and a large disk offers publishes only the part that its points stand for.

**Tried.** With [B2004](b2004-no-bound-under-30.md), a loss lowers the bound only to one block in 40, and no longer to one in 80. That is not enough: with 6 of 12 large holders dead among 30 servers, three bytes hear "full".

**Test.** `repair::uneven::known_bug_b1703_…`.
