# B315: a reporter with one circuit kept partners that had left

**Found by** a tester of the links' fixes, a model. It came with B280's fix, and no release had it.

**Cause.** A lone courier keeps its three partners while the client keeps trying, so that it cannot get a new draw. If all three left, every publish failed until a restart.

**Fix.** The draw is made anew once the stewards have dropped all three. The courier cannot bring that about.

**Test.** `one_circuit::second_couriers_that_have_all_been_dropped_are_replaced`, which fails without the fix.
