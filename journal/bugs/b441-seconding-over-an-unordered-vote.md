# B441: three of five stewards revoked a server, and it stayed in

**Found by** the eighth stewards' tester, a model. Ann's steward had voted against a retired holder with no order. Bo revoked it, and Ann ran `steward second`, which found nothing to do. The server returned, and the steward took its vote back. It came with B335's fix.

**Cause.** Only an order makes such a vote stay, and `second` left out what both lists had.

**Fix** (`roster/ballots.rs`). `second` also offers each revocation that both stewards have voted for and that is not in force.

**Cost.** Such a revocation is shown again each time, until it is in force.

**Test.** `stewards::leavers::a_vote_stays_if_a_person_has_seconded_the_same_revocation`, which failed before.
