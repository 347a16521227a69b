# B2400: a key was given for a stripe that three quick holders could destroy

**Found by** a model tester, on real processes. Six reporters published at once to four unlimited holders and sixteen on small monthly plans. A saved stripe had nine blocks wholly on three servers of 30.

**Cause.** A write passes over holders that stall. The check on a stripe's receipts looked at one tenth only, the largest, so any other three passed.

**Fix** (`courier/gathering.rs`). The courier looks among the stripe's own signers for a tenth of the servers, and at most ten, that has every copy of nine blocks. If there is one, it refuses, and the next try asks the slow holders again.
It does not refuse if the stripe would lie so with only full holders passed over. No retry would change that, and the bound and the room's estimate keep it rare.

It also does not refuse for [a tenth that is down](b2620-a-tenth-down-stops-publishes.md).

**Limits.** The search drops the holders with the fewest copies until twelve are left, so it is exact only up to twelve. The client does not repeat it, so a courier on 0.6 or a lying one can still place a stripe so.

**Cost.** Where the slow holders stay overloaded, such a publish now fails where it got an unsafe key. Most publishes in the tester's burst failed already (B2401).

**What failed.** The first test passed without the fix, since the test's courier cannot call the server whose key it has, and failed for that reason. It now stores a well spread stripe first.

**Test.** `repair::gathering::b2400_…` fails without the fix. In one run of the tester's script, the only saved file had at most 7 such blocks, and was read after the kill.
