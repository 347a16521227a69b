# B2006: `steward status` judged repair by figures an hour old

**Found by** a model tester of the fixes, on real processes.

**How it showed.** Status passed on old figures.

**Cause.** A holder repeated its whole `RepairMeans` for 12 grace periods, so that nobody could see a publish or a reader arrive.

**Fix.** What it stores is now always fresh, in whole percents. Any client can already learn its free room to seven bits.
The rate that steady lanes leave is still renewed hourly. Guards may ask for it, and on a small port it would show them where a client's circuit went.

**Test.** `repair::capped::a_holder_says_what_it_stores_now`. Its first version passed without the fix, because the helper that filled the disk also restarted the holder.
