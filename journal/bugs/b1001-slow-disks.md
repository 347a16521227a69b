# B1001: two disks that wrote slowly held repair past 30 minutes

**Found by** the storage tester, a model. Two holders took 20 s for each write, and promised about 100 copies each. Ten blocks were still short after 1,984 s, beside 17 idle holders.

**Cause.** The fetch queue took its limit from the cap on bandwidth. It never learned what the disk did, and never took a promise back.

**Fix** (`queue/pace.rs`). When fetches have waited for the disk for nine tenths of 30 s, the queue keeps only what that pace stores in half of the promised time. It drops the rest, even blocks that are waiting for the disk, and turns further offers down. The next period that the disk does not hold up ends that.

**Result.** On real processes every block had three copies 81 s after the loss.

**Cost.** A block that was waiting for the slow disk is sent twice.

**Tests.** `a_slow_disk_gives_back_what_it_cannot_store_in_time_…` and `a_write_that_does_not_end_leaves_no_promise`, of the queue. The simulator cannot slow writes alone.
Both fail if no disk is ever judged slow.
