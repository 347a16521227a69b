# B245: one steward's stop becomes final while there are two stewards

**Found by** the third stewards' tester, a model. One of three stopped a pass. A steward was removed, and its successor added a minute later. All three then had the pass stopped for good.

**Cause.** Of two stewards, one is enough to stop a pass, so the other signs a stop of its own. Those two then count as enough among three.

**Fix** (`mint/stops.rs`). A steward takes a stop over only from a majority, where it was half. That differs only for an even number of stewards, so it also covers two of five that become two of four.
Half still keep a pass from drawing while the number is even.

**A wrong guess** was that a real stop would then be lost with its steward. It is signed, and the other steward has recorded it.

**Test.** `passes::stops::one_stewards_stop_does_not_outlast_a_time_with_two_stewards`.

## A sole founder

A stop has no date, so in a network that one steward founded and that has never had three, that steward's stop counted as a majority's.

**Fix.** The second steward's first comparison serves as the date. It takes over a single stop only while it is joining, is restored, or has just come from 0.4.

**Still open.** A restore of the second steward makes the founder's stop final (`known_bug_b245_…`). It may have been lost before the founder had recorded its stop, and a stolen pass is the greater harm.
Replacing the second steward does the same, since its successor is joining. The eighth stewards' tester, a model, found that, and it has a `known_bug_b245_…` of its own.
The tester also saw the founder's `pass list` show a final stop as `stopped-here` for up to a minute after `change add`, which version 0.4's `pass accept` cannot read. Neither was tried.

**Test.** `passes::stops::a_sole_founders_stop_is_final_only_if_it_was_made_before_the_second_steward_came`, which failed before.
