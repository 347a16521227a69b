# B1863: a withdrawal succeeds, and the change wins all the same

**Found by** a model that was rerunning B1560's case on real processes. Of 15 withdrawals within a second of the last backing, 5 were refused, but 9 changes came into force.

**Cause.** A is free until its own pledge. C sees B's pledge before A's withdrawal, and finishes the change. A majority did back it together, but the command does not say that it came too late.

**Fix.** The others leave a change to its backers for five seconds, so a withdrawal arrives first. The steward then hands each of them the withdrawal and asks what it backs (`steward/withdrawal.rs`). The command succeeds only if the backers, with all who do not answer, are no majority.

**What failed.** The question alone made the answer true, but C still joined within a second. The checker then had two of four stewards left, after a withdrawal 10 ms past the pledge.

**Cost.** Calls 168 and 169. A change whose backer is lost ends five seconds later. A withdrawal with too many stewards down is saved, but the command fails.

**Tests.** `handovers::a_steward_that_withdraws_learns_…`. `a_sound_majority_goes_on_wherever_a_backing_is_withdrawn` had been changed to cut the other stewards off. As first written it fails without this fix, and it now runs both ways.
