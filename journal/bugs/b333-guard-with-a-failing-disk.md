# B333 and B334: a draining guard hid that its disk was failing

**Found by** the fifth repair tester, a model. Both came with B291's fix, and were never released.

**How it showed.** B333: after read errors, `status` said that the guard had no blocks. B334: with a disk that refused writes, it said "Disk good", and read and proved the whole store after each grace period.

**Cause.** B333: slots that are set aside are not in the index, and an empty index was taken for an empty store. B334: the drain's writes never reached the disk's alarm, and its pause never grew.

**Fix.** The drain shows while such slots are left, with their number. A failed write raises the alarm, and doubles the pause, up to a day.
Holders are still told that such a guard is not draining, since it can hand nothing over.

**Cost.** Once the disk takes writes again, the drain may wait as long as the fault had lasted, or for a restart.

**Tests.** `repair::upgrade::a_guard_that_cannot_read_its_blocks_has_not_finished_its_drain` and `a_guard_that_cannot_write_says_so_and_tries_ever_more_rarely`, which failed before.
