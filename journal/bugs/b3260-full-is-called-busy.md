# B3260: with a zone down, a full network is called busy (open)

**Found by** a model tester, on real processes, in [the first outside check](../outside-check-0.8-first.md). It has no test yet.

With 12 servers in two zones, one zone down and the other holders full, seals answer "full". The publish waits 60 s and says "the network is busy". It showed in 4 of 13 runs, and 0.7 does the same with equal room. Nothing is lost.

**Where to start.** `Room::insist` calls it busy when the sample of the room is not tight.
