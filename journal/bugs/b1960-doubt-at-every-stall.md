# B1960: a guard that kept stalling for under 2 s was never left

**Found by** a model tester of the fixes to links, on real processes.

**How it showed.** With a guard's line down for a second in two, 6 MB took 15 to 82 s, where it had taken 9. Behind a proxy it did not end in 90 s.

**Cause.** The fix for B843 gave the line the benefit of the doubt at every stall. And the fix for B1116 went back to a silent guard wherever the system cannot tell a dead connection.

**Fix.** That wait is undone, so B843 and K7 are open again. A visitor goes back only to a guard whose connection is known to be dead, so B1116 and B1881 stay behind a proxy, in a browser and outside Linux. Failed fetches are the worse bug.
I first allowed it only once in 10 s. 6 MB still took 26 s, or over 90 behind a proxy, and in the simulator the guard was kept for all of 35 s. Nor did undoing it alone help behind the proxy, which showed the second cause.

**The rest, on Linux.** A guard whose line is down acknowledges nothing either, so it was dialled afresh. That dial had 1.5 s, which outlasted the stall. By reading, the new link's patience then covered the next stalls, so the guard was never left again.
After a new address a guard answers at once. So it now has twice the slower of its own last dial and its rival's, and 150 ms.

| 6 MB, with the guard's line down every other second | Seconds |
|---|---|
| 0.6 | 8.9, 8.9, 8.8 |
| Before | 40.5, 54.9, 48.9 |
| Now | 8.8, 8.9, 8.8 |

With stalls of 0.6 and 1.2 s it left too. When only its old connections were dropped, it kept its guard both times.

**Cost.** A visitor with a new address changes its guard if that one dial loses a packet.

**Tests.** `visits::one_guard::b1960_…`, which was the expected failure. Behind a proxy, the tester's script takes 9 s again.
