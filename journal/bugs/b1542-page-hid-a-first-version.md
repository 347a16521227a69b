# B1542: the page hid a story's first version

**Found by** a model tester, on real processes.

**How it showed.** After 0.6 had corrected a shared number, the page had the entry before it in no row.

**Cause.** `versions` gave that entry a current version which was itself replaced. It applied the unclear correction to one entry, and not to its story.

**Fix.** The current version is worked out for each story, from the newest back, so it always stands.

**Test.** `versions::each_entry_has_a_label_of_its_own_…` and the timeline's `a_correction_of_a_shared_number_…`.
