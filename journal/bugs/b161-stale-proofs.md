# B161: a guard erased saved files on proofs from revoked holders

**Found by** a tester of the servers, a model, while trying to break the fix of B140. Guards waited for room, the stewards replaced the small holders, and 216 of 504 blocks ended on no admitted server.

**Cause.** A proof counted for the whole drain, however long that waited.

**Fix.** Once two holders that the drain has seen are off the roster, every block is proved again. One is tolerated, so that a large fleet's ordinary losses restart a drain less often.

**Cost.** In a fleet that loses two holders during each pass, a guard keeps its store. A revocation during the pass that ends in removing some blocks is seen only afterwards.

**Test.** `repair::upgrade::a_guard_asks_again_for_proofs_that_revoked_holders_gave`.

[B212](b212-proofs-before-a-reset.md) replaced this rule.
