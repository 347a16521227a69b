# B245: one steward's stop becomes final while there are two stewards

**Found by** the third stewards' tester, a model. One of three stopped a pass. A steward was removed, and its successor added a minute later. All three then had the pass stopped for good. Open.

**Cause.** Of two stewards, one is enough to stop a pass, so the other signs a stop of its own. Those two then count as enough among three.

**Not tried.** Asking for two stops among two stewards would let a real stop be lost with its steward. Adding the successor first avoids the bug.

**Test.** `passes::stops::known_bug_b245_one_stewards_stop_does_not_outlast_a_time_with_two_stewards`.
