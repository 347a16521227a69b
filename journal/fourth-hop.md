# Put an usher between a visitor's guard and its middle

**Problem.** A guard knew its visitor's middle, and a courier knows the middle of each read. At the target one middle starts a visit every 20 s, so the two named the reader just by listening.
We wrote the game first, and it won (`789fb49e`): 89% at launch and 27% for a pasted key.

**Decision.** A visit's leg passes through another guard, its **usher** (`6c332449`). It is how visits work, and no option. The [protocol](../docs/reference/protocol.md#the-usher) has the rules.
The usher is a guard's `Hop` with another opening. Cells, legs, middles and the first guard are unchanged.

## Choices

The reasons are by calculation unless they give a measurement.

| Question | Built | The other option |
|---|---|---|
| A layer on each cell? | None | It would stop only a guard and a middle from matching bytes, and the time of the handshake links those anyway |
| A handshake with the usher? | Yes, for a round trip at each start | Sealing to its identity would need a second key in the roster, and whoever later seized it could read old requests |
| Seal the middle's reply too? | Yes | The guard could try its signature against every middle. The game does that |
| Which house? | Guards. They hold no blocks, lend 90% of their ports and not 70%, and a link's two houses still say what it is for | All three would spread the load a little better, but an usher could then see a file being read |
| One guard in the network | No usher | A guard that dialled itself would hide nothing, and book twice |

**In a rush** guards send twice as much for each visit, and the fleet a third more. At the peak a guard of 1 Gbit/s has 59 MB/s to spare, a middle 37 and a courier 42.
So visits keep 80% of their bytes. With ushers from the couriers they would keep 57%, and from the middles 50%.

## The game

`privacy::collusion::visitors` takes the frames on the guard's and the courier's own links, in real visits. They look for the middle's id and signature, and compare five times, knowing every distance.
The odds of each clue are learnt in three worlds and used in the fourth. The other visitors are a model, as in `privacy::crowd`. Scores are the mean probability for the true reader, among 2 million clients.

| | At launch | Pasted | A spying tenth, pasted |
|---|---|---|---|
| Mark | 2% | 2% | 1.5% |
| Three hops, `pocket`, 192 visits, 20 to 140 ms | 89% | 27% | 1.6% |
| Usher, the same | 1.1 to 1.3% | 0.04 to 0.16% | 1.1% |
| Usher, `reader`, 512 visits, all at 80 ms | 1.0% | 0.05% | 1.1% |
| The same, 20 to 140 ms | 1.8% | 0.11% | 1.1% |
| The same, once [a new leg rests](visits-waits.md) | 1.0% | 0.06% | 1.1% |
| Planted: the guard is told the middle | 86% | 22% | 1.5% |

The tenth's score is calculated from the others and from the couriers that real megabytes used. It takes a guard with the middle to be certain, which alone is 1%.
[Later games](usher-checked-from-outside.md) miss both marks. Against a tenth the hop gains little. Its worth is that two volunteers are no longer enough, unless one is the middle.

**The model missed distance.** An usher dials the middle, so the guard's wait is three of their round trips, to the millisecond. By itself that makes the true reader 6.4 times likelier, which is near all that 64 middles can show.
So the usher holds notes to steps of 400 ms, which costs a start 0.16 s at 80 ms. The bare wait stays in the game as a second planted leak.

| Clue, on `reader` at 20 to 140 ms | Lift |
|---|---|
| The wait for the middle's reply, and for a standby | 1.0 |
| The wait for the leg's first cell | 1.7 |
| A gap in its cells when the courier answers | 1.4 |
| A gap when the courier's cells begin | 1.1 |

With that rest, and relays' slower ticks, the last three are 1.35, 1.07 and 1.05. A middle that ticked downwards on visits' lanes, from a random start, should close them. Paths that differ more, or lost packets, may take the score at launch past 2%. No game has spies that act on a visit.

## The price

`raid_wait --visit --clients 30 --round-trip-ms 80 --seeds 12`: the plain wait for 1 MiB, in seconds. Each row adds to the one above.

| | No raid, median | Raid, median / p99 | Worst | Frozen guard, median |
|---|---|---|---|---|
| Three hops | 1.85 | 1.90 / 3.96 | 6.6 | 3.84 |
| Usher | 2.07 | 2.16 / 5.42 | 14.3 | 5.19 |
| B740 and B741 | 2.05 | 2.12 / 5.40 | 39.8 | 5.25 |
| A leg at the third middle, and a second usher for each | 2.06 | 2.13 / 4.99 | 9.4 | 5.21 |
| Later code, with relays' slower ticks: three hops | 1.83 | 1.88 / 4.04 | 6.1 | 4.02 |
| The same, with all of the above | 2.08 | 2.15 / 4.94 | 9.8 | 4.92 |

**The median pays 0.27 s, within the 0.5 s that was allowed. The p99 pays 0.9 s, which is not. Nor is the median on real processes, 0.64 s,** in one run of debug builds at a load of 100. A megabyte takes two round trips, each 0.12 s longer.
A new link takes 0.9 s more to build, and the p99 is a change of guard. We kept the hop, since hiding goes before speed. [The waits](visits-waits.md) has what would win that back.

## What failed

- **Longer legs took standbys at every handover (B740).** The middle announces a tail a round trip early, and past 0.5 s that was before its courier could have answered. The client heard "no tail".
  `privacy::tails` found it, with 0.64 for first tails. Three hops on a long path had the same fault.
- **`pocket` ran at half its rate (B742).** Its round trip passed the 0.8 s after which holders count as slow, so a tail took no read in its last 4.6 s. We had blamed the handover, until we printed every read.
- **Three failures left a visit with no path,** and its fetch took 40 s. A path now has two relays, so a raid takes a fifth of them.
- **The cure for that lost the link.** With eighteen paths that all failed, the client asked its guard too often. It now paces new legs.

## The price on real processes, again

These are release builds with 30 visitors for 75 s, at 80 ms and with raids, on 32 cores of their own. Each run has 119 to 164 fetches of 1 MiB, and none failed.

| Seconds | Runs | Median | p99 | From the launch, median |
|---|---|---|---|---|
| Three hops, and relays with no heartbeat | 3, and 3 that timed out | 2.35 to 2.44 | 4.3 to 6.7 | 4.8 to 5.2 |
| Three hops | 6 | 2.50 to 2.60 | 4.1 to 6.9 | 5.1 to 5.4 |
| Four hops | 3 | 3.14 to 3.32 | 7.1 to 7.6 | 6.1 to 6.5 |

**So the usher seems to cost 0.7 s, where 0.5 is allowed.** The rows did not alternate. We meant them to, but a copied build folder gave both sides the same program.
The last row's three ran at once, on a host that kept its processors waiting for 1,715 s beside 2,800 s of work, so it may overstate the price. It agrees with the earlier 0.64 s.
The heartbeat costs 0.07 to 0.23 s. The usher must win back about 0.2 s in runs that do alternate, or be taken out. [It did](a-visit-traced.md#the-usher-stays).
