# B400: growth left a small holder's `spent` with no free page, for good

**Found by** the core's tester, a model. 18 servers of 24 MiB admitted 9 holders, one at a time. Up to 9 founders then signed no token, even after a restart, and `server status` showed no alarm. Under a third of each file was needed.

**Cause.** A holder never replaces the histories of groups whose seat it has lost, so each batch left a few needed records on every page. `Records` moved old records only into the room that new ones left, and could take the last free page. With none free, nothing can be merged. B344's retry needed a free page too. `notices` has the same code.

**Fix.**
- The last free page takes the emptiest pages' records first, and is written only if that frees another. As before, a page is reused only after its records' new place is flushed and read back.
- Merged records stay on their old page, so after a restart they can be counted there, and no page seems free. A write then looks for a page whose needed records are all on others too.
- A file that an earlier version left stuck has no page that can be written safely. It is written anew beside the old one and renamed, as for a change of capacity. That is tried once for each start.
- A write that finds no room raises `records_alarm`, until one works.

**Cost.** One page of each file. A crowded file takes more flushes. The rewrite needs room for a second file for a moment. No format changes.

**Tests.** All four failed without the fix: in `store/src/records/mod.rs`, `batches_that_each_leave_a_few_records_…`, `a_page_whose_records_are_all_on_others_too_…` and `a_full_disk_is_failing_until_…`; in `volunteer/records.rs`, `a_file_with_a_needed_record_on_every_page_takes_new_ones`.

**On real processes.** The tester's script, which had failed in 7 of 7 runs, passed in one run of a test build: no holder was stuck, and 48 publishes cost 48 tokens. Only the unit test shows the rewrite of a stuck file.
