# B5346: the backup of a home whose clock was months ahead had no allowance in the next period

**Found by** a model tester, on real processes. The restored home blamed "another home".

**Cause.** A start drew the seeds for this period and the next by the computer's date, before the stewards had corrected it. So the backup lacked the next period's seed until the hourly rewrite.

**Fix.** The seeds are drawn again as soon as the stewards' time changes the period.

**Test.** `passes::homes::b5346_…`.
