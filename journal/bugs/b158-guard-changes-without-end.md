# B158: a client that a full network shut out changed guard every five seconds

**Found by** the load tester, a model. The fix of [B48](b48-slow-guard-not-left.md) and K37 caused it.

**Cause.** An unfit guard gave way to any warm one that was not marked unfit. A full one refuses the lane, so it was never marked, and the first was taken back.

**Fix.** A guard that was full in the last 30 minutes is no such replacement.

**Test.** `guard_set::tests::an_unfit_guard_does_not_give_way_again_and_again_to_a_full_one`.
