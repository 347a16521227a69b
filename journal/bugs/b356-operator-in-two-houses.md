# B356: one operator had a guard and a courier

**Found by** the seventh operators' tester, a model. Cy approved an operator's courier, and Ann and Bo its guard. Bo then revoked the guard and approved the courier. Both were present, with no warning.

**Cause.** The rule holds for the roster only if it holds for each list, since any two majorities share one. Cy copied the guard from the majority with no check, so that list voted for both.

**Fix** (`roster/following.rs`). A steward that copies a server gives up its waiting votes that put the same operator in another house. The first fix left the server uncopied, which caused [B440](b440-outvoted-steward-does-not-watch.md).

**Not chosen.** Checking orders against the roster would miss two admissions that complete at once.

**Cost.** An operator that is in two houses already stays so until one server is revoked.

**Test.** `stewards::revocations::a_stewards_waiting_vote_and_a_copied_one_put_no_operator_in_two_houses`, which failed before.
