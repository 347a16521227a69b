# B222: a steward that nobody could reach passed its own `status`

**Found by** the second operators' tester, a model. A steward had moved, and was restored from a backup with the old `listen`. Its own `status` said that all three answer.

**Cause.** The command asks its own steward at the local address.

**Fix.** It also asks the other stewards whether they reach it. If none does, and the listed address does not answer from here either, it fails and names `listen`.

**Cost.** Call 98. With only 0.4's stewards beside it, or none, it cannot tell.

**Test.** End to end: `a_steward_that_listens_at_the_wrong_address_fails_its_own_status`.
