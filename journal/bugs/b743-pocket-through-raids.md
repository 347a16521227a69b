# B743: through raids, 50 KB on `pocket` took a median of over 5 s

**Found by** a model's [benchmark](../a-visit-traced.md): 5.7 s over ten minutes.

**Cause.** The visit has the data for 400 s of the 600, and each change of guard took about 30 of them. The steady lane needs 12 s for 50 KB.

**Fixed in part** by [cheaper openings](b2361-a-paused-visit-is-slow.md). With four changes of guard, the simulator's median fell from 13.1 to 4.7 s: 22 fetches of 40 are quick, where 18 were. The benchmark was not run again.

**The rest.** A third of the ten minutes had no visit, and the fetch that met a kill took over 6 s. So seven changes passed the median, until [spare legs outlived their guard](../resuming-legs.md).

**Tests.** `visits::timetable::b743_…` with four changes and with seven.
