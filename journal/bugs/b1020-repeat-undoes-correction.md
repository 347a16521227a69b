# B1020: repeating a correction undid the later one

**Found by** a model tester, on real processes.

**How it showed.** Entry 2 replaced 1, and 3 replaced 2. The command for 2 was run again, printed 4, and made the withdrawn text current.

**Cause.** B52's fix took a superseded correction for no repeat, so that a reporter could go back to a text. A retry and a change of mind were the same command.

**Fix.** They are now different commands: going back is a correction of the newest version. A repeat fails and names that version. The poster reads 1,000 entries in place of 20. Followers take the 4 that 0.6 stored for entry 2 again, so 3 stands ([the design](../one-identity-for-entries.md)).

**Test.** `feeds::repeats::only_a_storys_newest_version_…`, and `versions::an_entry_that_was_posted_again_…`.
