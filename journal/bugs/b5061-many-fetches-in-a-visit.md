# B5061: over 50 fetches at once get a fraction of a visit (open)

**Found by** a model tester, on real processes. 200 files of 100 KB took 304 s in place of 74.

**Cause, from reading.** The window is divided among the flows, down to slices whose requests fill the uplink.

**To try.** Derive the least slice from the lane's ratio of down to up, and let flows take turns. No fix has been tried.

**Test.** `visits::busy_clients::known_bug_b5061_…`.
