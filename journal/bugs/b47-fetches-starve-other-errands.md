# B47: many fetches starved every other errand

**Found by** the links tester, a model. Beside 40 fetches on `reader`, a `check` of 1 KB took 87 to 108 s, and the client dropped its long-lived circuit, which its guard sees. Beside 120, news stopped.
K10, K11 and K27 had shown the same for publishes and stories.

**Cause.** Each fetch kept at least 4 KiB asked, so together they always filled the courier's room for answers, and no other errand started. The client took that for stalling.
A publish was one flow among many, and got its randomizers at that share.

**Fix.**

- At the courier, errands that are not reads have room beyond that of reads.
- The client's fetches together ask only 2.5 s ahead, so the queue forms in the client. The flow that has waited longest goes next, and a new one first.
- During a publish all fetches share one flow tag, so the publish gets every other turn.

The `check` now takes 3 s.

**Cost.** Fetches have half of the lane while a publish downloads. Stories that are fetched ahead still wait for padding, as they are meant to: only their titles overtake fetches.

**Test.** `feeds::starved::news_a_check_and_a_publish_get_through_beside_many_fetches`, with 4, 40 and 200 fetches.

**Also.** The new timing made a test of linking fail once. When room is short, a publish asks `Check` about its own stripe, and that went to any courier. It now keeps to the circuit that the seals use.
