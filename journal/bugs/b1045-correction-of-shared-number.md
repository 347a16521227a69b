# B1045: a correction marked both entries with its number

**Found by** a model tester, on real processes.

**How it showed.** An unrelated story was shown as corrected.

**Cause.** The mark was left out just when the poster knew of two entries.

**Fix.** A shared number is refused, with a label such as `2-9f03c1aa` for each choice. The page sends the mark of the row that was chosen, and a moved correction keeps its mark.

**What 0.6 stored** is told apart by edition, key or title where it can be. Otherwise both stay marked, since showing a withdrawn story as current is worse. They remain two stories, so the reporter can correct the innocent one with its own text.

**Test.** `feeds::desks`, and `versions::a_correction_with_no_mark_…`.
