# K4, K8, K9, K13, K21 and K61: what could not be shown again

All come from single earlier runs. None has an expected-to-fail test, because we could not make one fail.

**K61: a `pocket` fetch after a large loss.** We froze a tenth of 90 simulated servers, aimed at one client, as it began a fetch of three minutes. The rest of the tenth were its next guards.

| Frozen behind its guard | Added wait |
|---|---|
| Five middles | 20 s |
| Five couriers | 28 s |
| Six middles | 29 s |
| Three of each | 37 s |
| Six couriers | 47 s |

Six couriers and no guard gave 48 s, which is the worst that we found. Only all eight guards (K38) broke P3. `guard_changes::a_tenth_that_is_aimed_at_a_pocket_clients_paths_adds_under_a_minute` keeps three of the cases.

**K4: a `desk` publish on an uneven fleet.** `wide_area -- scripts/uneven.py` passed five runs of five, unchanged, on a machine that was busy with other work. It had failed so in two runs of seven.
The suspected cause was a `desk` client that loses its circuits' room, which [B159](b159-one-circuit-cannot-publish.md) covers.

**K8 and K9** were seen in a rush on a hundred machines, which was not repeated. **K13** is a rate of about 2 in 69,000 seeds, with no failing seed left. **K21** needs packet captures on an idle machine. These four were not tried then.

**Later,** `scripts/uneven.py` was run unchanged to look for K8 and K9. It passed five runs of five on loopback, and five of five behind `wide_area`, on a machine with a load of 33 to 84 on 32 cores.
So K8, K9, K13 and K21 still have no test. One that nobody has seen fail would show nothing.

**In the simulator,** 60 servers lost a random six. New visitors with the founding roster, after the grace period, made 7760 fetches over 39 seeds: 0 failed, and the slowest took 13.0 s.
That is the case of [the rush's one failure](../rush.md), which we take to be K8 or K9. Running `pocket` clients at the moment of the loss (K13) made 3800 fetches over 95 seeds: 0 failed, and the slowest took 12.3 s.
Both samples are too small to rule out the rates first seen.
