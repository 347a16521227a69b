# B3260: with a zone down, a full network was called busy

**Found by** a model tester, on real processes, in [the first outside check](../outside-check-0.8-first.md).

With 12 servers in two zones, one zone down and the other holders full, seals answer "full". The publish waits 60 s and says "the network is busy". It showed in 4 of 13 runs, and 0.7 does the same with equal room. Nothing is lost.

**Cause.** "Full" takes the signatures of over half of the holders (PUB10), and only half ran. Anything unproved was "busy".

**Fix.** If some holders have signed that they are full, and too few answer, the publish says that too few servers were reached. It cannot say "full": the others may come back with room, and a courier could leave their answers out. It still tries for 60 s.

**Test.** `room::refusals::b3260_…`, which got "busy" before.
