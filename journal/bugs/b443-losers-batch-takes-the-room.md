# B443: a returning steward signed the batch of a home that had lost a race

**Found by** the eighth stewards' tester, a model. Homes of one pass drew at once while the first steward was down. On its return it signed a loser's leftover batch, and had no room for the winner's tokens, which stood out for good.

**Cause.** A home asked the stewards without room first only after one had refused it.

**Fix** (`wallet/round.rs`). It also does so when no majority has room for the batch. They refuse, and the steward with room is not asked.

**Test.** `passes::claims::a_steward_that_was_down_during_a_race_…`, which failed before.
