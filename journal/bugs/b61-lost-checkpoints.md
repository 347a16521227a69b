# B61: checkpoints were lost to a clock, to other publishes and to a card

**Found by** the feeds and client testers, both models.

**How it showed.** A half-paid publish started from nothing after one start with the clock 40 days ahead, after 300 failed publishes, or after its exFAT card was mounted again.

**Cause.** Age went by the local clock. Only the newest 256 were kept. The ticket hashed an inode number, which FAT, exFAT and FUSE make up at each mount.

**Fix.** A checkpoint must be old by the stewards' lists too, and is never dated before them. There is no limit on their number. On those disks the ticket leaves the inode number out.

**Cost.** A client that stays offline keeps its checkpoints past 31 days. For a source on those disks, only its path and time keep someone with the home and the published file from confirming an unfinished publish. Checkpoints that 0.4 made for such a source are not found.

**Test.** `checkpoint::tests::neither_a_wrong_clock_nor_other_checkpoints_remove_one_before_its_time` and `a_clock_that_is_behind_…`, which were written with the fix. The card needs a mount, so only the tester's script shows it.
