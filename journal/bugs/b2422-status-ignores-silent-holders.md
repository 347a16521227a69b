# B2422: `steward status` passed if the holders that had everything did not answer

**Found by** a tester, a model, on real processes. Four frozen founders had every copy of 94% of the blocks, in a fleet that had grown from 6 to 51.

**Cause.** Replies that were errors were dropped.

**Fix.** Status fails if three or more of the holders that it asks are silent, and they are over a twentieth of those. Failing for any one would fail all the time among 3,000 volunteers.

**Left.** Founders who are under a twentieth of the holders can still go unheard, for one grace period. Above 128 holders status asks only a sample.

**Test.** `safety::tests::b2422_b2581_…`.

## The rest, in 0.9

The steward asks every holder, and one that is silent fails the status. So neither a sample nor a small share hides the founders. See [the decision](../a-status-that-is-true.md). The test is `shortfalls::tests::b2422_…`, with 2,000 holders.
