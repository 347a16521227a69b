# Repair by danger, and work in an outage

**Problem.** With over a quarter of the fleet silent, blocks stayed at one copy for 20 minutes, and a publish failed for one token.

## Who says that servers are gone

| Option | |
|---|---|
| Stewards drop them after the grace period, and holders hold back | Not built. Seats would recover sooner. But the roster would change at every long split, and a holder that restarts forgets to hold back |
| A second set in the stewards' lists | Not built. Every client would fetch 12 KB for each steward and change |
| Each holder decides | Not built. An idle one calls eight peers in two minutes, and cannot tell which side of a split it is on |
| **Stewards tell the holders** | Chosen. The roster stays, and the small side hears no majority |

A holder first calls eight of the missing. Without that check and the limit of two copies, stewards who lost sight of a third caused 214 copies, and now none. A split of 14 minutes cost 193 copies without the limit, and at most 54 with it, for 45 blocks in danger.

**B517.** A peer that has been silent here for a grace period, and is still on the roster, is passed over, unless many are. The first version counted any timeout, and a slow disk started repair. Now the peer must ignore pings too.

## Publishing

A client took another token only while three quarters of the holders answered. At one half, a memo cost five tokens with half the holders down. At five eighths it costs one there, and a publish works with a third down.

**B630.** A write failed if all ten candidates of one house were down. With a third of a large fleet gone that is one block in 30,000, and so 9% of the publishes of 20 MB (calculated).
A courier now goes on to the four further servers that holders already accept, unless one said "full". The price is that a dishonest courier has 14 servers of a house to choose from.

## Measured

`scripts/provider.py`: 150 processes of a debug build, a grace period of 5 minutes, and a load of 55 to 100 on 32 cores. One zone of 51 servers and a steward went, half of them frozen. Both runs were before B630's fix.

| | First run, 6 minutes | Second run, 20 minutes |
|---|---|---|
| Fetches, all exact; the longest | 1,054; 27 s | 4,146; 31 s |
| Newcomers, all exact; the longest | 36; 33 s | 146; 57 s |
| Posts confirmed | 8 of 8 | 28 of 28 |
| Publishes of 20 MB saved | **0 of 2** | 8 of 8 |
| Repair began | 315 s | 313 s |
| Three copies of all | Not measured: the census counted frozen disks | 1,208 s |

The two failures said "too few receipts", about a minute after they should have ended. Four more publishes, and 1,000 seals in the simulator, did not repeat that.
B630 was found in the search and would look the same, but has a chance of about 1% at this size. So the cause is not known. A third run, with that fix, a release build and a grace period of one minute, saved 7 of 7. Its 3,055 fetches were exact, the longest took 32 s, and all 50 posts were confirmed.

`repair_pace`, with 45 simulated servers that are half full and may move their data in two hours, one seed each:

| Lost | No block in danger | All repaired | Copies written for each that was missing |
|---|---|---|---|
| A zone | 42 min | 86 min | 1.28 |
| A random third | About 100 min | 128 min | 1.47 |

Most of the extra writes come late, when few copies are still missing. Without zones, decoding takes the first 25 minutes, at 16 blocks each.

A random third takes all copies of a block with a chance of 1/27, and nine columns of a stripe with 1.0 × 10⁻⁷. That is 35 of the 339 million stripes in 800 TB.
