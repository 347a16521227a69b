# B743: through raids, 50 KB on `pocket` takes a median of over 5 s (open)

**Found by** a model's [benchmark](../a-visit-traced.md): 5.7 s over ten minutes.

**Cause.** The visit has the data for 400 s of the 600, and each change of guard takes about 30 of them. The steady lane needs 12 s for 50 KB.

**Fix.** None has been tried. [B1882](b1882-changes-of-guard-shorten-a-visit.md) moves the loss, and does not lessen it. A later link could open without room for headlines, which its guard would have to be told.

**Test.** `visits::timetable::known_bug_b743_…`, with four changes of guard. With two, the simulator's median is under 5 s.
