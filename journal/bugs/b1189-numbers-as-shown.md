# B1189: search misses numbers as a sheet shows them

**Found by** a model tester of 0.6.

**How it showed.** `0532013000` and `123-45-6789` were not found.

**Cause.** Only stored values were indexed.

**Fix.** Each row is indexed as shown, and again as stored. The page marks the cell, and adds the spelling that matched.

**Test.** `no_format_turns_a_number_into_another` in `document/tests/saved/`.
