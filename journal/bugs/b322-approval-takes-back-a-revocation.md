# B322: clearing an `IN FORCE` line took back the steward's revocation

**Found by** the stewards' tester, a model. A steward revoked a server and then approved its whole queue. Three of five had revoked the server, and it stayed.

**Cause.** B37's fix. A proposal to revoke keeps the server's entry, so the queue kept the granted application, and approving a server withdraws a proposal.

**Fix** (`steward/applications.rs`). A proposal drops the server's application, as a revocation does. It costs nothing.

**Test.** `stewards::revocations::a_proposal_to_revoke_clears_the_application_that_a_majority_had_granted`.
