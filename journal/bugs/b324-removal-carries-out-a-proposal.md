# B324: removing a steward carried out one steward's revocation

**Found by** the stewards' tester, a model. Of three stewards one was lost, and one proposed to revoke a server. They removed the lost one, and the server was out.

**Cause.** B37's fix. The check that a change leaves the roster alone counted entries and not proposals. Of two stewards, one is enough to revoke.

**Fix** (`roster/revoking.rs`). The check first makes the proposals that would have enough backers among the next stewards.

**Cost.** Such a change waits until the revocation is seconded or taken back. Replacing the steward does not.

**Test.** `stewards::revocations::a_change_of_stewards_does_not_carry_out_one_stewards_proposal`.
