# B5020: one link took every usher's room

**Found by** a model tester's review of 0.8. With two legs of 20 ushers, a link of 118 KB/s held over 90% of four guards, and a new reader's 3 MB took 103 s in place of 5.

**Causes.** An usher passed a leg on to any server that a guard may dial, other guards and itself included, and each pass borrowed the leg's bandwidth.
And a leg's step was checked against the lane that its link began on, so a link that paid for `trot` could run legs on `sprint`.

**Fix.** Each hop names the houses that may follow it: an usher goes only to a middle, and a `Resume` only to a guard. No guard is its own usher.
Ten seconds after a link steps down, its guard ends any leg on a faster step, and refuses new ones. An honest leg follows within a tail's 4 s.

**Cost.** None to honest clients. For those ten seconds a leg may still have six times what its link pays for.

**Tests.** `visits::greedy_legs::b5020_…`, two of them.
