# B5065: killed publishes go on using the lane (open)

**Found by** a model tester, on real processes. After twelve, 50 KB on `pocket` took 77 to 87 s in place of 13.

**Cause, from reading.** An errand that has been handed to a circuit cannot be taken back, and each publish asks a window of randomizers ahead.

**To try.** Withdraw work that nobody waits for. No fix has been tried.

**Test.** `visits::busy_clients::known_bug_b5065_…`.
