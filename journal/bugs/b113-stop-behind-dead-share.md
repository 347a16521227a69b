# B113: `client stop` waited, online, behind a fetch to a dead share

**Found by** the home tester, a model, while trying to break the fixes.

**Cause.** The fix of B53 made a stop wait for the last save. That save shared eight threads with fetches, and one resumed fetch could take them all with reads of a dead disk.

**Fix.** A save that has waited a second for a thread gets one of its own. Always giving it one broke a test whose paused clock only waits for tokio's threads. A resumed fetch rereads one batch at a time, which costs it some speed. A client ends its links before its last save, so a slow stop is never online.

**Shown by** `delivery::follows_are_saved_while_every_other_thread_waits_for_a_dead_disk` and `carrier::a_client_that_has_hung_up_sends_nothing_more`.

**That was not enough,** as a tester of the client, a model, found. `client stop` saves and hangs up, but in 3 runs of 5 still waited, and so did the next `client start`. A thread that is stuck in the share probably keeps the lock, so unlock after the last save.

**Second fix.** The kernel drops a process's locks only when its last thread has ended, so the client now unlocks its home after its last save, and writes nothing there afterwards. Test: `delivery::a_released_home_takes_a_new_client_and_no_write_of_the_old`. The save's own thread gave way to [B24](b24-dead-save-folder.md)'s rule for all jobs.

**Third fix.** As the third home tester, a model, found, the home stayed locked if the last save failed, or if `client erase` killed the client. It is now unlocked whatever the save did, and an erase asks for a stop first. Only the scripts show these two.
