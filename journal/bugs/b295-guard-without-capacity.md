# B295: a former holder with no `capacity` never saved its roster

**Found by** the fourth operators' tester, a model.

**Cause.** Its `notices` and `spent` stayed, and passed the 64 MiB that a server with no capacity may use. They were not opened either, so the guard could not tell holders what it had known.

**Fix.** These two files count at their planned size, as the block store does. With no capacity they are opened as they are. Deleting them was no choice, as they may have the last word on a feed or a token.

**Cost.** Such a guard keeps up to 116 MiB more than its settings say.

**Test.** `volunteer::records::tests::files_that_are_left_of_a_larger_capacity_do_not_cost_the_roster`.
