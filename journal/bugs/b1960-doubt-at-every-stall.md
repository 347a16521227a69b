# B1960: a guard that kept stalling for under 2 s was never left

**Found by** a model tester of the fixes to links, on real processes.

**How it showed.** With a guard's line down for a second in two, 6 MB took 15 to 82 s, where it had taken 9. Behind a proxy it did not end in 90 s.

**Cause.** The fix for B843 gave the line the benefit of the doubt at every stall.

**Fix.** That wait is undone, so B843 and K7 are open again. Failed fetches are the worse bug.
I first allowed it only once in 10 s. 6 MB still took 26 s, or over 90 behind a proxy, and in the simulator the guard was kept for all of 35 s. I did not trace why.

**Tests.** `one_guard::b1960_…`.
