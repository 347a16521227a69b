# B3261: a large zone that was replaced did not become away

**Found by** a model tester, on real processes, in [the first outside check](../outside-check-0.8-first.md).

Over a quarter of the servers die and are replaced. After 20 grace periods none is away, and the replacements are still new. With fewer, it works. Nothing is lost, and it ends after three days.

**Cause, from reading.** Stewards drop nobody while over a quarter are overdue, so the dead are still present when the replacements come. `Standings::peak` counts both as running together.

**Fix.** Only servers that answer the steward count towards the peak.

**Test.** `stewards::standings::b3261_…`: none of nine was away before, and all are now.
