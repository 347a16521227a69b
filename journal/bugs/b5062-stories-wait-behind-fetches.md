# B5062: beside many fetches a story does not arrive, or does not open (open)

**Found by** a model tester, on real processes. With 150 fetches a new one was not ready after 90 s, and with 256 a ready one did not open.

**Cause, from reading.** Each fetch has its own turn beside the news, and opening waits for a place in memory although it needs no network.

**To try.** Count all fetches as one beside news, and open what has arrived at once. No fix has been tried.

**Test.** None.
