# B2001: a guard that started took old losses for new ones

**Found by** a model tester of the fixes, on real processes. The fix for [K16](k16-capped-repair.md) caused it.

**How it showed.** For 25 minutes after a restart, guards cut visits to a quarter, with nothing to repair.

**Cause.** The stewards' lists do not say since when a server is silent, and `Departures::new` took every silent holder as just lost. A guard that had been off did the same with what it then learned.

**Fix.** A guard counts no holder that has gone by the end of its first 30 s, or of half a grace period if that is shorter. Holders still count all, which takes nothing from visits.

**Cost.** A guard that restarts during a repair lends in full. If most guards do, that repair gets only what visits leave, and at least its quarter. A time of silence in the lists would mend that, and is a new format.

**Test.** `repair::capped::an_old_loss_takes_nothing_from_the_visits_of_a_guard_that_starts`. Both of its cases fail without the fix. It was not rerun on real processes.
