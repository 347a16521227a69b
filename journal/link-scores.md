# Two link scores over the limit were most likely chance

**Problem.** Of [nine link scores](fast-start-privacy.md#links), two were over 0.55 by less than their margin: `pocket` from client to guard (0.553), and fetching ahead
on `reader` from guard to middle (0.560, with 11 of 12 whole runs told). Either there was a leak to find, or the test was too small to judge.

**Method.** The sizes were fixed before each recording. `db34344` ran on otherwise idle 8-core AMD EPYC virtual machines with Linux 7.3, with six networks to four cores as before.
The earlier runs had another machine and Linux 6.18, so this is not an exact repeat.

| Recording | Runs | Outcome |
|---|---|---|
| Void | 60 of 700 s | tcpdump had not started, because its user was missing. `record.py` now notices that at once |
| First | 24 of 700 s on each lane, which is four times the earlier windows. Three of 250 s for each control | Both misses went, and another link reached the limit |
| Second | 24 of 700 s on `pocket`, made because of that link | It did not repeat |

| | Windows | Client to guard | Guard to middle | Middle to courier |
|---|---|---|---|---|
| Fetching ahead on `reader` | 5,318 | 0.504 (0.488 to 0.520) | 0.506 (0.489 to 0.519) | 0.505 (0.488 to 0.521) |
| `pocket`, first | 2,162 | 0.511 (0.490 to 0.535) | 0.515 (0.485 to 0.540) | **0.550** (0.524 to 0.577) |
| `pocket`, second | 2,144 | 0.478 (0.456 to 0.502) | 0.529 (0.504 to 0.555) | 0.511 (0.487 to 0.534) |
| The first's forest, tried on the second | 2,144 | 0.502 | 0.471 | 0.513 (0.487 to 0.540) |
| `pocket`, both | 4,306 | 0.511 (0.493 to 0.530) | 0.499 (0.482 to 0.517) | 0.536 (0.518 to 0.554) |
| Whole runs told: `reader` of 24, `pocket` of 48 | | 14, 29 | 11, 24 | 16, 27 |

The 4 ms control scored 0.99 or more, and the 0.5 ms one 0.98 or more. The quickest acknowledgement, which had led on `reader`, no longer stands out. No feature there has a z-score over 3.

## What the scorer finds in nothing

`score.py` now also calls a random half of the idle spells busy, and scores that. In the first recording this control itself reached 0.553 (0.510 to 0.588) on `pocket` from guard to middle, with 18 of 24 runs told.
So I drew 50 such controls on each of the two suspect links, from 12 runs each, which gives the size of the earlier test. The draws share windows, and are not independent.

| Idle against idle | Windows | Mean | Standard deviation | Highest | Runs told: 10 or more of 12 |
|---|---|---|---|---|---|
| `pocket`, client to guard | 530 | 0.510 | 0.030 | 0.562 | 2 of 50 |
| `reader`, guard to middle | 1,330 | 0.512 | 0.025 | 0.558 | 8 of 50 |

Taking the best of three models adds about 0.01. About 7 draws in 100 were over the limit, so by calculation a table of nine has a miss half of the time.
The printed intervals are also too narrow, since they resample one model's scores and do not train it again.

## Decision

The program is unchanged. One sign is left open: on `pocket`, the middle's earliest batch of a window leaves about 20 µs sooner when the client is busy (z = 3.6 in both sets together, the
largest of 383 features on three links). Among 12 servers the middle also holds the blocks that are read, so my guess is that its core is more often awake. That was not tested.
The fast start's 0.547 was not recorded again.
