# B1881: a pause of the line could change a visitor's guard

**Found by** CI, where `nor_does_it_change_a_visitors_guard` failed once.

**How it showed.** Over 24 seeds it failed twice, both times on `pocket` with a pause of 3 s.

**Cause.** The overdue guard's time to catch up follows how slowly another guard answered. A second round of dials began just as the pause ended, so it was prompt, and the old connection got 75 ms while it waited for TCP's next try.

**Fix.** A connection that acknowledged nothing earns its guard [a new dial](b1116-waking-changes-the-guard.md). All 24 seeds pass, and 15 of their 192 clients need that dial.

**Wrong guess.** That a second swap overwrote the recall.

**Tests.** `interruptions::b1881_…`, which sweeps the end of the pause.
