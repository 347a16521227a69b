# B2001 to B2007: what the fixes to storage and room left (open)

**Found by** a model tester of the fixes, on real processes.

**How it showed.** After a restart, guards cut visits to a quarter with nothing to repair (B2001). A bad sector alarmed for ever (B2002). A retired holder was told to check its firewall (B2003). With 26 servers listed of 32 running, three deaths destroyed 4 of 4 files (B2004). A retirement lost a post's last copy (B2005). Status passed on old figures (B2006). Four of 17 publishes heard a false "full" (B2007).

**Cause.** `Departures::new` takes every silent holder as just lost. `fitted_to` sets no bound under 30 present servers. Retirement does not wait for `Records::is_read`. `RepairMeans` is kept for 12 grace periods. B2007 is not traced.

**Fix.** None has been tried.

The tester also disputes that K33's twins, K36 after a restart of the process, and B312's copy have no fix. Each entry names one that was not built.

**Tests.** None yet.
