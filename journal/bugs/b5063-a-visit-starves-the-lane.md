# B5063: a client's own visit starves `field` or `desk` (open)

**Found by** a model tester, on real processes. The client then blames the line. After a sleep, a visit also begins during a hold, and ends it.

**Cause, from reading.** Only the visit's link is judged for stepping down, and a visit is booked without asking about holds.

**To try.** Give the line one owner, for which the chosen lane comes first. No fix has been tried.

**Test.** `visits::holds::known_bug_b5063_…`, for the hold alone.
