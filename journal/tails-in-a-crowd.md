# Dial any courier cold, and hide first tails on quiet links (B603, B604)

**Problem.** A visit may use any middle and courier, so most of its links are new or nearly empty. A slow dial could move a tail off the beat, and an empty link could show who had just come.

## No mesh

The first design kept a link from every middle to every courier. With 1,000 couriers, five lanes and a keep-alive each 200 ms, that is 25,000 wake-ups a second.
A full middle begins about 100 tails a second, so dialling for each is far cheaper. Both figures are calculated.

The dial goes with the handshake, a second before the beat. An earlier one would show when the order came. It takes three round trips, so it fits up to about 330 ms, and a later tail waits for the next beat.

## Counting tails (B603)

The first game did not let couriers count a link's tails, and we had reckoned that counting would add little. It took a first tail from 0.55 to **0.70**: a new long-lived leg kept its courier, so only a first tail had no forerunner there.
Its short tails now go to two couriers in turn. A visit's tails scored 0.60 among ten couriers for the same reason, and now never have one courier twice in a row.

| AUC, `privacy::tails` | First | Last |
|---|---|---|
| `reader`, 12 tails a link, no counting | 0.508 ± 0.014 | 0.489 ± 0.024 |
| `reader`, 3 tails a link | 0.539 ± 0.014 | 0.508 ± 0.024 |
| `reader`, 1 tail a link | **0.567** ± 0.014 | 0.500 ± 0.024 |
| `reader`, only two couriers, which its legs must keep | **0.68** ± 0.03 | **0.64** ± 0.05 |
| A `pocket` visit, 0.3 tails a link | 0.515 ± 0.033 | 0.483 ± 0.041 |
| Planted | 0.987 | 0.964 |

Any short list of couriers leaves an echo on an empty link. A longer one would show a reporter's first publish to more couriers, on every network, for the sake of those with a few dozen clients.

Taking turns broke two things. A publish lost its place in the line for room with each tail, so its ticket now follows the leg. And behind a guard that stalled, every try of a post was cut short, so a post now waits for a tail with time for it.

## Standbys (B604)

A visit keeps a standby at the middle that its fetches use. Its handshake dated the start, and its end the quit. It is now ordered after the first beat, and ends up to 30 s after its leg. We found this by reading, and no game scores it.

## Who asked

`privacy::crowd`, 1,024 visits at the top rate. The limit is twice the first design's figure.

| Mean posterior, % | 2 million | 100,000 | 5,000 |
|---|---|---|---|
| At launch (limit) | 0.88 (1.08) | 17 (22) | 85 (100) |
| Pasted (limit) | 0.048 (0.12) | 0.93 (2.2) | 16 (36) |
| Floor, at launch / pasted | 0.54 / 0.014 | 9.9 / 0.30 | 71 / 6.7 |
| Planted: 16 neighbours | 45 / 3.0 | 62 / 5.4 | 88 / 19 |

The floor agrees with the first design's, which was computed another way. The game has no faults and no steps, and its spies use only the first read's time and the middle.

## `Span` and `Double` were not built

The first design ordered a whole range of two couriers, so that one could fail unanswered. That serves lockstep, where the client may not react. Until then it gains little: a visit's uplink already asks four times faster than answers come, and a standby takes over in half a second.
It would also double what holders send.

| 1 MiB at 80 ms, plain wait in seconds | Fetches | Median | p99 |
|---|---|---|---|
| No raid | 4,843 | 1.84 | 2.42 |
| Within 10 s of a raid on a tenth | 1,421 | **1.88** | **3.80** |
| Of those, one courier killed | 33 | 2.23 | |
| One courier frozen | 47 | 2.16 | |
| Both circuits lost | 28 | 2.47 | |
| The guard frozen | 20 | 3.59 | |

That is `raid_wait --visit --clients 30 --round-trip-ms 80 --first 100 --seeds 12`, in the simulator. A lost guard makes most of the slowest 1%, and `Double` would not help there.
It took 6.3 s while the new link waited for a beat, and now begins on standbys.
