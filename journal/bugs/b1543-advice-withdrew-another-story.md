# B1543: an error's advice withdrew another story

**Found by** a model tester, on real processes.

**How it showed.** A repeat of an entry that 0.6 had marked by mistake was told to correct the other story's correction.

**Cause.** One field said both where readers are led and what a reporter should correct.

**Fix.** `Version::last_sure` is the story's own last version. Where the two differ, the error names both, since only the reporter knows which story was meant.

**Test.** `versions::the_correction_that_is_advised_…` and `feeds::repeats::entries_that_differ_only_…`.
