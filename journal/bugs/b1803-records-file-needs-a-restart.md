# B1803: a `notices` or `spent` that could not be opened at a start needed a restart

**Found by** the fixer of B1000, a model, by reading.

**How it showed.** The file stayed unused after it could be opened again, so its holder signed nothing.

**Cause.** It was replaced by a disk that always fails.

**Fix.** The server tries to open or make it every 5 s. Its pages are then read as in [B1802](b1802-unread-pages-count-as-free.md).

**Tests.** `b1803_a_file_that_cannot_be_opened_at_the_start_is_used_once_it_can`, which fails without the fix.
