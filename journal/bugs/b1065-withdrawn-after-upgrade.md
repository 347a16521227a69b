# B1065: a change that was withdrawn after the upgrade took effect

**Found by** the operators' tester, a model. A approved a larger capacity on 0.5. The volunteer withdrew it on 0.6, and `steward second` still put it in force.

**Cause.** Every carried vote was cast as an order, which no volunteer can withdraw.

**Fix.** A carried change of a listed server is cast as a request. The old lists do not say who asked, so this is the safe guess.

**Tests.** `legacy::tests::a_steward_votes_for_what_the_first_snapshot_lacks_…`.
