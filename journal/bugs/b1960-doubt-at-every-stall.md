# B1960: a guard that kept stalling for under 2 s was never left

**Found by** a model tester of the fixes to links, on real processes.

**How it showed.** With a guard's line down for a second in two, 6 MB took 15 to 82 s, where it had taken 9. Behind a proxy it did not end in 90 s.

**Cause.** The fix for B843 gave the line the benefit of the doubt at every stall. And the fix for B1116 went back to a silent guard wherever the system cannot tell a dead connection.

**Fix.** That wait is undone, so B843 and K7 are open again. A visitor goes back only to a guard whose connection is known to be dead, so B1116 and B1881 stay behind a proxy, in a browser and outside Linux. Failed fetches are the worse bug.
I first allowed it only once in 10 s. 6 MB still took 26 s, or over 90 behind a proxy, and in the simulator the guard was kept for all of 35 s. Nor did undoing it alone help behind the proxy, which showed the second cause.

**Tests.** Behind a proxy, the tester's script takes 9 s again, and there is no other test. On Linux it took 21 s, and `known_bug_b1960_…` still keeps its guard.
