# B1200: a read that is cut while it waits for its three holders starts no search (open)

**Found by** the fixer of B1002, a model. New tasks moved the simulator's random stream, and three tests of raids failed.

**Cause, from reading.** `see_through` covers a read only once all three rightful holders have had their time. A courier that has measured no round trip gives each up to half a second. The test held on 2 seeds of 5. The next read starts the search, so the file comes later.

**Not fixed.** Covering the whole read would let ordinary cancelled reads use up the ration of such searches.

**Tests.** `known_bug_b1200_so_does_a_couriers_very_first_read` is the old scene. The old test now cuts the read as soon as it asks a fallback, on three seeds.
The other two expect a raid to succeed, which it did on 4 seeds of 5, so they look on several.
