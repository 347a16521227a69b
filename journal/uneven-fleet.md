# Spreading clients over uneven servers, with room for a failure

**Problem.** Paths ignored bandwidth, so a 50 Mbit/s server drew as many clients as one of 1 Gbit/s. And guards admitted until they were full:
when one of four failed, 42 of 111 admitted readers had no service a minute later.

**Draws.** They must stay the same when a server goes silent (R9), which rules out exact proportional sampling. Guards are ranked by an exponential
race, which is exact for the first place. Paths divide the hash by the weight, which is close for the first six. Among equal servers both give
version 0.2's order, so no home changes guard on upgrading. Neighbours stay unweighted: a small middle would otherwise get two or three guards,
and one large one could fill it.

**The reserve.** Only a guard can tell a newcomer from a client whose guard failed. We first planned a reserve on every server, with a flag on `Run`.
But timers move admitted circuits about, each move frees room for a newcomer, and the fleet creeps up to full. So guards keep the reserve for
all houses, worked out from the roster.

**What failed**, in the simulator (`cargo test -p shelf-sim capacity::`): 30 servers whose ports differ twentyfold, filled to 80%, and then a
tenth down. Everyone kept a circuit in each row.

| | Readers with both circuits 10, 20, 30 and 40 s later, of 236 |
|---|---|
| Weights and the reserve | 236, 234, 230, 227 |
| And paths that had no room are avoided | 236, 235, 231, 228 |
| **And a spare is probed before it replaces a circuit** | 236, 235, 232, 235 |

Six different middles out of ten cannot follow such weights, so small ones fill. The timer then gave up a working circuit for one that was refused.
The same test showed that a fast lane lost a circuit at its next change whenever its guard had become three quarters full.

## On real processes

The simulator's test had only held links. `scripts/uneven.py` adds fetches, a visitor every two seconds who asks for a new megabyte, two reporters and two publishers of 2 MB files.
It has 30 servers, whose `bandwidth` runs from 4.4 to 88 Mbit/s. That setting is the only limit: no port is shaped. Disks are as far apart, and the second slowest holder of each house has its largest.
Each column is one run under `wide_area`, on an 8-core AMD EPYC virtual machine. Every byte was right, and nothing failed.

| Seconds, 50% full / 80% full | Even fleet, change 1 | Uneven, change 1 | **Changes 1 and 2** | All three | All three, again |
|---|---|---|---|---|---|
| Added wait, median | 0.69 / 0.69 | 3.7 / 2.0 | 0.73 / 0.70 | 0.73 / 0.76 | 0.79 / 0.74 |
| Added wait, p99 | 1.02 / 1.12 | 29 / 11 | 1.21 / 1.11 | 1.19 / 2.08 | 1.52 / 1.12 |
| A visitor's megabyte, median | 4.4 / 21 | 11 / 22 | 2.3 / 4.4 | 2.4 / 5.2 | 2.8 / 7.0 |
| Publishing 2 MB, median | 12 / 14 | 56 / 23 | 11 / 9.9 | 11 / 9.8 | 11 / 14 |
| Most readers in the state "busy" at once | 0 / 8 | 3 / 11 | 0 / 8 | 3 / 7 | 2 / 5 |

The 2.08 s came while another network was being set up on the machine, and the clients themselves lagged by 0.5 s. An earlier run with no change, which was fuller than I meant, failed both of its 2 MB publishes.

1. **Uploads pass by couriers under 10.4 Mbit/s**, which cannot send 72 copies within an errand's 8 s, and such a courier does not keep the long-lived circuit. In the simulator, with half
   the couriers that slow, a 4 MB publish took 46 s with 31 refused stores. Steering uploads alone, with a short life for that circuit, gave 40 s and 19: both circuits had started on slow couriers.
   Building the better paths first changed nothing, since the first to answer runs. An immediate swap gave 24 s and none. Its price is that a guard can tell, from the early change, that the old courier was a slow one.
   A network with only such couriers still cannot publish.
2. **Holders are asked in proportion to bandwidth for each ring point.** This was the cause of the collapse, and I had expected the couriers. A holder that may send 230 KB/s had a seventh of the copies, and was
   asked first for a third of the reads of those. Writers passed it over too: 2,002 receipts came from fallbacks, against none in the even fleet. Its price is that a holder with much bandwidth sees up to three times as many requests for its blocks.
3. Short requests passed queued blocks in a server's throttle (`815125e`). Once slow holders had no queue it gained nothing, so it is gone.

A block whose three holders are all slow should stay slow; no run looked for one.

## "Busy" below 80%

In those runs up to 8 readers at once were in the state "busy", in the even fleet too, though all were served within 5.3 s of their start. Clients draw their guards, so some guards
are full long before the fleet is. One refusal was enough for that state, while the next guard was already taking the reader in. A client now says "busy" only when nothing has served it for 6 s after
a first refusal. That changes the word, and not the wait: the slowest reader still needs 4 to 5.5 s to join, where most need 2.3.

Each row is one run of `wide_area -- scripts/uneven.py` on an 8-core machine, at 50% / 80% full. No reader was "busy" in any, no fetch failed, and every byte was right.

| Fleet, commit | Added wait p99, s | Slowest 2 MB publish, s | First reader who never got in | Stories not ready at the end |
|---|---|---|---|---|
| Even, `8bd321c` | 1.01 / 1.03 | 16 / 13 | 85% | 0 |
| Uneven, `8bd321c` | 1.36 / 1.10 | 15 / 19 | 88% | 0 |
| Uneven, `e541eaf` | 1.32 / 1.13 | 15 / **failed** | 90% | 1 |
| The same | 1.48 / 1.20 | 16 / 48 | 90% | 1 |
| Uneven, `ea227fd` | 1.20 / 1.08 | 19 / 13 | 87% | 1 |
| The same | 1.09 / 1.25 | 13 / 12 | 86% | 0 |
| The same | 1.19 / 1.08 | 17 / **failed** | 90% | 0 |
| The same | 1.15 / 1.20 | 14 / 16 | 86% | 0 |

**Still missed.** The script fails in four of the seven uneven runs. In two, a publish on `desk` was told after 60 s that the network was busy. The one that we timed began well before the fleet was filled past 80%.
The likely cause is that a full middle or courier gives a `desk` circuit's room to readers, which happened 9 to 15 times in each of the last four runs, and that few of a client's six paths then have room for one.
It was not traced. A middle also cannot tell a fast start's feed circuits from readers' circuits, so those can displace a `desk` circuit too.
