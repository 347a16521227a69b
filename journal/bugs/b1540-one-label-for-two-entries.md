# B1540: two entries had one label

**Found by** a model tester, on real processes.

**How it showed.** One correction was posted on both sides of a fork, where it corrected different entries. Any number of corrections of it were then accepted, and all stayed current.

**Cause.** A mark covers title and key, but an entry is also known by what it corrects. A correction that fitted two entries always began a story of its own.

**Fix.** Such entries are labelled by a full mark, which covers what they correct. A correction that fits several versions of one story is of that story. See [the decision](../one-identity-for-entries.md#labels-and-doubt).

**Cost.** Version 0.6 does not know full marks, which caused [B2040](b2040-correction-of-a-twin.md).

**Test.** `versions::each_entry_has_a_label_of_its_own_…`, `versions::a_correction_that_may_mean_two_versions_…` and `feeds::repeats::entries_that_differ_only_…`.
