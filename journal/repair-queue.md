# What repair's queue gains from its special rules

Each rule was switched off in turn, in `repair_pace` with extra cases, on the simulated clock. A holder may move its own data in two hours.
There are 30 servers and 40 stripes unless the row says otherwise.

| Rule | Case | With | Without |
|---|---|---|---|
| The promise shrinks while busy, and idle time earns it back | Three holders lost | 1,710 s | 1,710 s |
| | Three of one house, 100 stripes | 1,690 s | 1,690 s |
| | Three lost just after another's repair | 1,860 s | 1,810 s |
| | Two holders offer the remains of uploads: copies short after an hour | 271 of 415 | 2 of 415 |
| | A rogue makes up offers, 21 servers: the same | 234 of 292 | 3 of 241 |
| Demotion of rejected blocks | The remains again, two seeds | 271 and 296 | 284 and 317 |
| Moves get every other half-hour | A rogue's offers beside newcomers, 21 servers: blocks moved in two hours | 89 | 89 |

**The shrinking promise and its credit are gone.** I expected them to buy nothing, and they did harm: offers that are never admitted kept a server "busy" for good,
so it promised the least that it could, and turned real copies away. A few copies are still late in those two cases, and the third row misses P4 either way at this small scale.

**Demotion stays.** It gains little here, but on a full network it keeps remains from taking the last slots (seed 1007955).

**The half-hours stay.** This rogue's offers were dropped often enough for moves to slip through, so the case did not test the rule. In the queue's own test, where a peer is always
urgent, a move waits 30 minutes with it and for ever without.
