# B1947, B1948: after the move to a bucket, a page of 0.6 connected directly

**Found by** a model tester of the fix for B1343.

**How it showed.** A cached page of 0.6 dialled public guards unasked, and an open tab of 0.6 stayed direct when a new one set bridges.

**Cause.** 0.6 takes an empty database for no bridges, and the move had emptied it.

**Fix.** While there are bridges, the old database has a record with a line that is none. So 0.6 fails to start, and its open tabs stop.

**Tests.** `bridges_that_version_0_6_stored_are_used`, and the tester's script with a real page of 0.6.
