# B1116: waking before the Wi-Fi, or a new address, changes the guard

**Found by** a model tester: 12 of 12 wakes, and 8 of 8 new addresses.

**Cause.** The first dial to get through won, while the visitor's own guard was judged by a dead connection or by a dial that waited for TCP's next try.

**Fix.** `guard_set/recall.rs`. When another guard takes over, the line is known to work. The old guard is dialled afresh, and gets its place back if it answers within the head start. That replaces the visitor's own case in `starts_over`. A client that wakes also keeps to one guard until it is online, however long that takes.

**What failed.** Holding the other guard back until that dial had failed cost every real failover a dial: a megabyte with a frozen guard took 5.33 s, against a limit of 5. Allowing one recall a minute failed `b710_a_locked_screen…`.

**Undone for a new address,** since that part caused [B1601](b1601-return-to-a-stalling-guard.md).

**Fixed again.** A guard is also dialled afresh if its old connection acknowledged nothing. Where the system cannot tell, that caused B1960, so the bug stays there. One that crawls does acknowledge. One that drops packets on purpose gets one return a minute, which is all that a steady client gives it.
So a second new address within a minute still changes the guard: the client cannot tell that from B1601.

**Tests.** Both of `visits::one_guard::b1116_…`, with `b1601_…` unchanged.
