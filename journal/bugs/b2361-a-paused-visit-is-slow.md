# B2361: the fix for B1882 slows `pocket` under raids (open)

**Found by** a model tester of that fix, on real processes.

**How it showed.** With the guard killed every 40 s, the median for 50 KB rose from 3.9 to 11.7 s, in one run each.

**Cause.** The visit now pauses to pay for each change of guard, where it used to end early, which broke P6. So the fix stays.

**Test.** That of B743.
