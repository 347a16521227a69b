# B245: one steward's stop becomes final while there are two stewards

**Found by** the third stewards' tester, a model. One of three stopped a pass. A steward was removed, and its successor added a minute later. All three then had the pass stopped for good.

**Cause.** Of two stewards, one is enough to stop a pass, so the other signs a stop of its own. Those two then count as enough among three.

**Fix** (`mint/stops.rs`). A steward takes a stop over only from a majority, where it was half. That differs only for an even number of stewards, so it also covers two of five that become two of four.
Half still keep a pass from drawing while the number is even.

**A wrong guess** was that a real stop would then be lost with its steward. It is signed, and the other steward has recorded it.

**Left over.** A stop has no date. In a network that one steward founded and that has never had three, that steward's stop counts as a majority's (`known_bug_b245_…`).

**Test.** `passes::stops::one_stewards_stop_does_not_outlast_a_time_with_two_stewards`.
