# B571: a vote that was taken back could replace a decision

**Found by** an independent check of 0.6, by a model. A steward that had only missed the withdrawal could do it too.

**Cause.** A majority's votes for a row replaced a lesser row of the same version, even one in force.

**Fix.** Such a row is never signed. Whoever sees the contest votes for the row in force again, a version higher, which brings all tables level.

**Not chosen.** Only refusing the row leaves a steward that took it in good faith with a table that nobody else signs. Dropping it there would let a table shrink, and a handover relies on tables that only grow.
Having a vote name the row that it replaces does not help, since both votes replace the same row.

**What is left.** With three stewards, two majorities may share only the liar. It can seal both rows before either honest steward has seen the other's, and then the greater stands. Both had an honest vote. Votes that wait for the next version must be cast again after a contest.

**Tests.** `contests::a_vote_that_was_taken_back_replaces_no_decision`.
