# B5: a disk that hung was never repaired

**Found by** the storage tester, a model. With every call on one holder's `blocks` blocked, 129 blocks were still short after 30 minutes, and `server status` said "Disk good".

**Cause.** A steward's probe never touches the disk, co-holders rightly take silence for no proof of loss, and the holder had no limit on its own disk.

**Fix.** The store numbers its calls, and a watchdog (`holder/watchdog.rs`) sees one that has had no answer for 30 s. Every 10 s it also reads the headers past the cache, through
the threads that do all disk work, so an idle disk shows, and so do threads that another file has hung. It reads one random block as well, and three failures in a row count too, since the scrub would take hours to find that a large disk has lost everything.
Such a holder raises an alarm and answers no steward (`fitness.rs`). It is dropped after the grace period and repaired like any lost server, and returns when the disk does.

**Why it leaves the roster.** Telling co-holders "count me as empty" would need a new message, and its own search for blocks that lost every copy. Silence works with
0.4's stewards and holders, and keeps their guards: the grace period, and no drops while over a quarter are missing.

**Cost.** Reads of 44 KiB every 10 s. Repair starts up to 40 s later than after a crash. A disk that answers each call within 30 s is only slow, and stays.

**Tests.** Simulator, in `repair::failing`: `disks_that_hang_in_a_tenth_of_the_servers_are_replaced_and_may_come_back`, `a_disk_that_cannot_be_read_at_all_is_replaced` and
`a_slow_disk_and_a_short_hang_start_no_repair`.

**Turned down.** A limit of 10 s would have dropped the simulator's slow disks, which take up to 19 s a job. The wait is counted in ticks and not by the clock, or a process
that was frozen would blame its disk.
