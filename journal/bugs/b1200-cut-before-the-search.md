# B1200: a read that was cut while it waited for its three holders started no search

**Found by** the fixer of B1002, a model. New tasks moved the simulator's random stream, and the test of a cut read then held on 2 seeds of 5.

**Cause.** `see_through` covered a read only once all three rightful holders had had their time. A courier that has measured no round trip gives each up to half a second.

**Fix.** It covers the whole read. A dropped read first waits for the loads that it began. If none brings the block, the rightful holders are asked again, and only their failure takes from the ration of rebuilds.

**Wrong at first.** The test was changed to cut later, and the bug left open, because ordinary cancelled reads seemed bound to use up the ration.

**Cost.** In a fleet of over 27 holders, one small task for each block that is read. Its time is not measured.

**Test.** `raids::aimed::b1200_so_does_a_couriers_very_first_read` is the old scene, on its own seed and seven more.
