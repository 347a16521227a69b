# K59: on Windows a parser's worker could outlive its parent

**Found by** the developers, models, by reading.

**Cause.** Outside Linux a worker watches for a new parent, and Windows gives an orphan none.

**Fix.** There the worker is told its parent's id, and watches a handle on that process.

**Test.** `a_busy_worker_ends_when_its_parent_is_killed` now runs on every system. Under Wine 8 it passes, and fails without the fix. It was not run on Windows itself.
