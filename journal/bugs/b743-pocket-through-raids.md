# B743: through raids, 50 KB on `pocket` takes a median of over 5 s (open)

**Found by** a model's [benchmark](../a-visit-traced.md): 5.7 s over ten minutes.

**Cause.** The visit has the data for 400 s of the 600, and each change of guard took about 30 of them. The steady lane needs 12 s for 50 KB.

**Fixed in part** by [cheaper openings](b2361-a-paused-visit-is-slow.md). With four changes of guard, the simulator's median fell from 13.1 to 4.7 s: 22 fetches of 40 are quick, where 18 were. The benchmark was not run again.

**Left.** A third of the ten minutes has no visit, and the fetch that meets a kill takes over 6 s. So seven changes pass the median.

**Tests.** `visits::timetable::b743_…` with four, which was the expected failure, and `known_bug_b743_…` with seven.
