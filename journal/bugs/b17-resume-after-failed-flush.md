# B17: a repeat after a failed flush gave a wrong file

**Found by** the client tester, a model.

**How it showed.** A fetch failed with "disk full" at its flush. The repeat exited 0, and all 1,536 pages were wrong once the cache was gone.

**Cause.** Linux marks pages clean after a failed write-back, and reports that once. The repeat verified the cache, wrote nothing, and so had nothing to flush.

**Fix.** Pieces that are kept are verified and then written again. Every delivered byte has thus been written by the run that delivers it, through a handle whose errors that run sees.

Two cheaper ways were rejected. Deleting the pieces after a failed flush misses a run that was killed before it saw the error. Dropping the cache with `posix_fadvise` is only advice, is missing on macOS, and does not reach the cache below a FUSE driver.

**Cost.** A resume writes what it already has once more. It fetches no more than before.

**Test.** The `delivery::…_the_failure_of_each_write_close_flush_and_rename` tests, whose disk loses what a failed flush or close covered.
`resume::a_killed_folder_fetch_…` used to require that a kept file was not written again, which is this bug. It now counts the bytes that were reused.
