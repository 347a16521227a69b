# B53: kept stories were lost in four ways

**Found by** the feeds tester, a model. Each way gave exit 0 and no warning.

| How it showed | Cause | Fix |
|---|---|---|
| With one flush of 6 s, `client stop` left 0 of 3 stories | `stop` killed the client after 5 s. On Windows it killed at once | In a home that keeps follows it waits up to 15 minutes, says so after 5 s, and fails if it must kill. On Windows it asks through the control socket |
| One failed read during `keep` left 1 of 4 | The error was taken for the end of the file, which the next save cut there | The size comes from the file system. A failed run is read again page by page. Pages that still fail, and the parts of incomplete stories, are written only when no other is free, and `keep` reports them |
| Following an empty feed erased 2 of 4 | The list of what to fetch ahead, where no feed gets over half, was also the list of what to keep | See [B94](b94-faster-lane-erases-stories.md) |
| Of 4 ready stories of 31.6 MiB, 3 were kept | Memory was planned with 0.8% of overhead, and the file needs 1.7% | Memory is counted in the file's pages, so all that is ready fits a file of that size |

**The same mistake elsewhere.** A failed read of the header of `kept-follows` made a follow before the passphrase pass as kept. A failed write of stories at a stop
went only to the log. After a failed flush, stories counted as written. All three now fail in words or are written again.

**Cost.** A client that hangs, in a home that keeps follows, stays online for up to 15 minutes after `stop`; `client erase` still ends it at once.
1.3% less is fetched ahead, so the fourth story above is never called ready. A `kept-stories` that cannot be opened fails `keep` until it can, or is deleted.

**Tests.** End to end, `keeping::stop_waits_for_a_slow_save`. Simulator, in `feeds::keeping`: `a_second_feed_evicts_stories_only_as_its_own_arrive` and
`all_that_is_ready_fits_a_file_of_the_same_size`. In the SDK, `a_page_that_cannot_be_read_erases_nothing`. The stop on Windows has not been run.

**Turned down.** Pages of 16 KiB would have fitted the fourth story, but need a migration, and a small file would hold a quarter as many memos.
Failing `keep` at any read error would let one bad sector lock the follows out.
