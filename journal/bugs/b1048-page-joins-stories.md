# B1048: the page folded two stories into one

**Found by** a model tester, on real processes.

**How it showed.** A story was shown as an earlier version of another's correction.

**Cause.** The page grouped entries by itself, by number.

**Fix.** Each listed entry names its current version, and the page groups by that.

**Test.** `timeline::tests::stories_that_share_a_number_…`.
