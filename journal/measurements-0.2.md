# Measurements of version 0.2

These stood in the manual until guards stopped holding blocks. They are the baseline for later runs.

## The history check

Every promise was kept in these runs of commit `38117a9`, one of each. The grace period is 20 s and repair is not capped.

| | 300 servers | 300 on 4 busy cores | 1,000 servers | Full network | `handover` | Ten machines |
|---|---|---|---|---|---|---|
| P1: keys, each with 3 copies of every block | 94 | 91 | 98 | 32 of 37 publishes | 77 | 145 |
| P2: fetches, all exact | 745 | 757 | 747 | 358 | 465 | 852 |
| P3: fetches with up to a tenth down | 600 | 621 | 581 | 260 | 368 | 489 |
| P3: their added wait, median / p99 / worst, in s | 0.29 / 1.2 / 1.7 | 0.31 / 1.5 / 2.7 | 0.27 / 2.9 / 6.2 | 0.28 / 2.4 / 5.8 | 0.29 / 2.6 / 2.8 | 0.61 / 2.9 / 3.4 |
| P4: 3 copies again within, in s | 31 | 33 | 51 | 31 | 23 | 36, at the first reading |
| P5: stores searched and logs read, with nothing found | 100, 300 | 100, 300 | 100, 1,000 | 60, 60 | 60, 60 | 60, 60 |
| P6: largest difference between busy and idle | 1.3% | 1.7% | 1.1% | 2.2% | 2.4% | 1.4% |
| P6: links that busy clients opened / expected by chance, with its standard deviation | 80 / 80 ± 3.8 | 109 / 109 ± 3.1 | 88 / 87 ± 3.6 | 88 / 88 ± 2.8 | 70 / 67 ± 3.2 | 213 / 209 ± 4.0 |
| P7: copies that moved, with none evicted | 6,669 | 5,535 | 7,657 | 2,144 | 8,700 | 4,285 |
| Handover: blocks that lack a house at the end | 0 of 4,560 | 0 of 3,960 | 0 of 6,168 | 1 of 2,208, for want of room | 0 of 4,632 | 0 of 8,136 |

The added wait is a fetch's time less size ÷ lane rate. P6's differences are within the error of counting whole batches each second.
All but the last column ran on loopback, on one 32-core AMD EPYC virtual machine with Linux 7.3. Other cases ran beside them, at a load
average of up to 41, or about 16 for the 1,000 servers. The second column is the first command under `taskset`, sharing 4 cores with 4 busy
loops. [The journal](history-checker.md) lists every run, with slower ones of earlier commits.

#### Faults before a handover

`handover` runs the same load on 60 servers. Seven times it publishes 2 MB, and strikes while the file's 96 new blocks have no guard.
The time runs from the key to the first reading with each block on a sound server of every house.

| Fault | Seconds |
|---|---|
| The 6 busiest stand-ins are killed for 16 s; frozen for 16 s; wiped | 20; 20; 5 |
| Every holder of some blocks, 6 servers in all, is wiped; lost for good | 8; 24 |
| 6 guards are killed for 16 s | 17 |
| Every server is killed and restarted | 4 |

#### On separate machines

Ten 2-core virtual machines ran 6 servers each, and another ran the clients. They were in three sites, 80 to 150 ms apart by round trip,
with 0.2% loss each way. Their traffic went through tunnels with packets of up to 60,000 bytes, so loss hurt less than on the internet,
and their processors may differ in speed. One machine was cut off for 30 s, one could only hear, and one could only send. All ten
lost power three times during publishing, which dropped unflushed writes. Then half were cut off, and last one was lost for good.
No transfer failed. With over a tenth down, the worst added wait was 13 s and the slowest publish took 35 s.


### Raids, storms and full disks

These ran on real processes, except where the table says otherwise. A bare name is a case of `scripts/repair.py`,
which needs the same build as the history check. They ran on `38117a9`, side by side on the same 32 cores, once each except `full`.
Times include the grace period.

| Case | Required | Measured | Test |
|---|---|---|---|
| A tenth of 300 servers crash, freeze or are cut off mid-fetch | No failure; under 60 s added | Met: the first column above | `raids` |
| A tenth of each house is lost, nobody reads, and repair is capped to a full fleet's pace | 30 minutes; the aim is 25 | 20.3 minutes | `capped-even` |
| As many from one house, capped | 30 minutes | 24.5 minutes | `capped-house` |
| One server returns wiped, capped | 30 minutes | 15.7 minutes | `capped-wipe` |
| A tenth is lost over ten minutes, with 1,000 readers | Writes at most 1.1 times the loss; fetches in time | 0.97 times. None of 97,386 fetches failed; the worst added 1.5 s | `storm` |
| One of 12 servers is wiped, with no cap, on the 4 busy cores | It refills at 300 Mbit/s | 584 Mbit/s | `refill` |
| Three losses in a row | Nothing lost | Each healed in 22 s; 78 of 78 files exact | `thrice` |
| One randomizer in 2,000 files, then all copies of one of its blocks destroyed | Busiest holder under 3 times the mean; all read | Met on earlier commits: calls, and 20,000 files in the simulator | The `hotspot` example |
| Power is cut on separate machines during publishing | Every key reads back | Met: the last column above | Above |
| An empty, old, read-only or rotted disk returns | No wrong answer or deletion; it refills | 3 copies again in 1.1 to 7.2 s, and 18.5 s for rot in a running guard; each refilled; 59 of 59 files exact | `disks` |
| Holders garble, drop or drip; a courier lies or stalls | The exact file by another route | **Simulator only**, apart from flipped bits on disks. Never a wrong byte, but a few transfers failed or were late when both of a client's couriers lied | Seeds |
| 3 times the capacity is offered, then a tenth is lost | Clear refusals; no limit passed; no eviction; repair ends | In 10 runs: "the network is full" within 30 s. The fullest server used 95% of its limit. Saved blocks healed in 23 to 29 s, and every saved file was exact | `full` |
| 10 times more clients than the guards admit | Clear refusals; bounded memory; full rate; recovery | With room for 20, waves of 200 for a minute: 990 told "network busy" within 12.5 s. No server passed the 33 MiB that publishing had taken before. Long fetches got at least 96.9% of their lane. Then 20 new clients joined and read, with no restart | `crowd` |
| 30% and 50% are down, then return | Exact bytes or a failure; all reads afterwards | 219 fetches, all exact, the slowest in 14.8 s; 84 of 84 files read afterwards. With half down, 1 of 4 publishes failed with a reason | `outage` |

## The simulator

| Run | Result |
|---|---|
| `run 10000` at commit `a057e16`, split over eight 8-core AMD EPYC virtual machines | No seed failed, in 268 simulated hours, 73,265 faults, 39,593 publishes and 146,323 fetches. It took about 3 minutes. An [earlier run](simulator.md) of the same seeds found bugs that are now fixed |
| Its worst cases | A fetch of 58.1 s, while three couriers at a time stalled. A repair of 9.1 minutes, of rot that only the scrub finds |
| Its excused transfers | 11, between two lying couriers. Five fetches took 61 to 87 s, and one failed. Five publishes failed, four of them with the liars' false reason: a refused pass or a full network |
| `run 3000 --first 40000` at commit `b7fec49` | No seed failed, in 21,121 faults, 11,800 publishes and 44,209 fetches. The slowest fetch took 58.9 s, and 5 transfers were excused |
| The 135 floods of 60 servers among seeds 0 to 19,999, shortly before commit `cfa6b3b` | None failed. [The journal](own-guard.md#at-the-brim) has the bugs that these seeds found |
| `hotspot` at commit `c87406e` (60 servers, 100 readers, 200 files on the disks at a time) | All 40,000 fetches exact, the slowest in 7.4 s. The busiest holder served 1.64 times the mean. A destroyed block of the shared stripe had three copies again after 15 s, with 3 writes |

`.fuzz/run 60 6`, on a commit shortly before `c87406e`, ran 9.0 million inputs and found nothing. The two
targets that start whole servers got fewest: 14,136 for `errand` and 19,498 for `port`.

## A publisher's own guard

Guards hear of a publish only at a handover. In the test a guard holds one `desk` client's uplink in a rhythm, and tries to tell that client's
publishes from another's. It scores every call that reaches it, polls every holder's digest, and picks randomizers through a client of its own. It is trained on labelled
publishes, and holds a quarter of its house's blocks; a real guard has neither advantage. In the control, guards get their copies at the seal.

| The guard, with handovers 10 s apart | AUC, 100 KB files (± 0.08) | Control (± 0.11) | AUC, 3 MB files (± 0.10) | Control (± 0.15) |
|---|---|---|---|---|
| Only listens | 0.52 | 0.97 | | |
| Holds the uplink for 2.5 s in every 5 | 0.51 | 0.82 | 0.52 | 0.74 |
| For 5 s in every 10 | 0.49; an earlier commit scored up to 0.60 | 0.83 | 0.56 | 0.76 |
| For 5 s before every other handover | **0.67** | 0.71 | **0.60** | 0.82 |
| The same, with a real network's 150 s between handovers (± 0.13) | 0.49 | | 0.55; earlier 0.62 | |
| For 9 s before every other handover, 10 s apart (± 0.10) | **0.71** | 0.77 | | |

**A stall can push a publish into the next handover.** That gains about the stall's share of two periods: 1.7% for 5 s on a real network, which is less than
the 150 s row can resolve. A client leaves its guard after about 12 s. The evidence grows with each publish, and needs a block of that publish to fall on the guard's
own disk, which for a file of one stack among 1,000 guards happens 7 times in 100. These also remain, and were not measured:

- A guard can slow a long upload before every other handover. An upload of over an hour also reaches guards as it goes.
- It can watch which fresh stripes get taken, or a nearly full holder's free room.
- A holder's restart, or a middle's or courier's lost disk, shows blocks early.
- On a network that is short of room, or that refuses the publish as full, guards take their copies at once, and `publish` and the page say so. Clients of version 0.1 always let them.
- A courier learns one bit about the publisher's clock. If that clock is over 75 s wrong, the handover may come right after the seals.
