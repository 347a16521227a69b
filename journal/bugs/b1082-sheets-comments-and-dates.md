# B1082: search misses a sheet's dates, comments and boxes (also B1140, and the office files of B1191)

**Found by** a model tester of 0.6.

**How it showed.** The files counted as fully indexed. So did a Word file with a full-page scan.

**Cause.** Only cells were read, and nothing knew of the other parts. `2024-03-01T10` made one word of the day and the hour.

**Fix.** `Package` tracks every part of the zip. What no reader takes is read as XML, or counted. A picture must be seen to be small. See [the decision](../whole-needs-proof.md).

**Test.** `a_part_that_nobody_knows_is_read_or_else_counted` in `document/tests/saved/`.
