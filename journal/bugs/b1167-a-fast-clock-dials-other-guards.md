# B1167, B921: a wrong clock shows a visitor to more guards

**Found by** the simulator (22 of 10,000 seeds, with the stewards' clocks set back), and a model tester with a reader's clock four hours fast.

**Cause.** A visitor opened warm links after 80 s if its lists looked three hours old. That compared two clocks.

**Fix.** The rule is gone. Warm links open at 640 s in any case.

**Cost.** A guard can withhold the roster for a whole visit, and so for good from someone who never stays longer. Asking whether a newer list came since the start was considered: a fresh network file gets none either, so the leak would stay.

**Test.** See `visits::one_guard::b1167_…`, which replaces the test that demanded the old behaviour.
