# What the slowest 1% wait for

**Problem.** The main figure was 0.95 to 1.0 s on loopback with a worst fetch over 3 s, and 2.4 to 2.8 s at 80 ms round trips with
0.5% loss, against an aim of 2.5. Nobody knew what it was made of.

**Method.** `raid_wait` runs the benchmark's crowd and mix of sizes in the simulator, loses single packets as TCP would feel it, and sorts
fetches by what the raid hit. For the long path it gave p50 0.86 and p99 2.3 s, where real machines had given 0.9 and 2.4 to 2.5.

```
cargo run --release -p shelf-sim --example raid_wait -- --first 100 --seeds 32 --servers 30                            # short
cargo run --release -p shelf-sim --example raid_wait -- --first 100 --seeds 32 --round-trip-ms 80 --loss-percent 0.5   # long
```

Designs were tried on seeds 0 to 15, and compared at the end on others: `31ffaa8` against `31da89f`.

| Added wait, s | p50 | p99 | Worst | Needless changes of guard an hour |
|---|---|---|---|---|
| Short path, 17,700 fetches | 0.32 → 0.25 | 1.28 → **0.87** | 3.8 → 3.0 | 0 → 0 |
| Long path, 16,900 fetches | 0.83 → 0.74 | 2.21 → **1.85** | 5.2 → 5.0 | 0.76 → 0.59 |
| Long path, 100 circuits a relay link (`--first 200 --seeds 3 --servers 12 --clients 800`) | 0.82 → 0.79 | 2.15 → **1.97** | 2.7 → 2.9 | 0.86 → 0.60 |
| Real processes on loopback, four alternating pairs, a busy 32-core machine | 0.26 → 0.23 to 0.24 | 1.00 to 1.07 → **0.85 to 0.92** | 2.6 to 3.6 → 1.1 to 2.1 | |

The real runs are `bench --servers 30 --clients 500 --fetches 4000`, a little before `8e08318`; one more pair, of the two commits above, gave 1.03 and 0.87 s.
The counts of needless changes are from 16 to 65
events, so they show only that there are no more than before.

## What it was made of

| Part | Fix | p99 on seeds 0 to 15, short / long |
|---|---|---|
| | | 1.24 / 2.34 |
| A client whose guard froze dialled a fourth guard, heard it before its warm links, and moved to a link with no circuit. And a link with three or four circuits often had no spare left | Move only to a link as good as the best; keep a circuit on all six paths (`fa8d5f3`) | 1.07 / 2.19 |
| A frozen stand-in's silence was counted from its promotion | Count from its last batch (`0b2115f`) | 1.03 / not run |
| The timer that replaces a circuit threw away a round trip of cells, every half minute | Stop it at the courier, and ask the new circuit only for what will not arrive (`30609b7`) | 1.03 / 2.08 |
| A `Run` frame did not fit beside a cell, so a new circuit's first read was a tick late at up to three hops. Cells also queued on links with few circuits | Room for those frames on the client's link, and for one more cell between relays, going up (`15ec029`) | 0.90 / 1.92, on 12 seeds |
| The retired circuit was trusted for one cell too few | `8e08318` | 0.87 / 1.91, on 12 seeds |

**The price.** An idle reader costs 114.1 KB a second against 113.7, and the same CPU (`bench --mode idle --servers 12 --clients 1000 --duration 200s`).
Eight more circuits are built in a client's first minute, so a 30 s run shows 115.8 KB against 113.4, and 4% more CPU. With 17 readers a server, where
the cost was over the budget already, it went from 129 to 132 KB.

## What is left

Over half of the slowest 1% are readers whose guard froze. Their median on the long path is 1.71 s: the 0.75 that any fetch waits, 0.35 to be
sure of the silence, and 0.6 for the reads to be asked again. Two requests in a row over three hops and a holder cannot take under 0.64 s there.
The few waits of 3 to 5 s look like readers who lost their warm guards too, and had to dial.

## What lost

Each was a change of one line, and was not committed. Long path, 9 seeds, where the p99 was 2.19 to 2.24.

| Trial | p99, s | Why not |
|---|---|---|
| Patience of 300 ms, not 400 | 2.17; 1.03 → 1.00 on the short path | 0.96 needless changes of guard an hour against 0.62. It gains little, since a warm link must still be heard |
| 12% slack on the client's link, not 3% | 2.13 | 3 KB a second |
| 8% slack between relays, not 2% | 2.09 | 4 KB a second |
| A window margin of 300 or 800 ms, not 500 | 2.67, 2.28 | |
| Reads 1.2 or 2.4 s ahead, not 1.5 | 2.46, 2.31 | |

**Wrong guesses.** We expected patience, swollen by loss, to be the large part on the long path: a frozen guard was left after 0.44 s there
and 0.42 on the short one. We expected files over 512 KiB to pay for their second round trip: with the timer off, large files waited 0.80 s and
small ones 0.78. It was the timer that they paid for.

## Leaving a guard over dead couriers

R7 lets a link change only with its guard's faults. A client had four circuits, so four couriers that failed together left it with none, and
it changed guard after 1.5 s. With all six paths built, any four can fail and the links stay as they were. Five still move it, after 10 s.

- **A second circuit on the last good path** would end that, and break R9. A guard could refuse every middle but a spy's, and keep the 47% of
  its clients who have one among six paths, where it now keeps the 11% who have two (calculated, for a tenth spying).
- **A notice from the middle, under its layer,** would prove that the guard had passed the circuit on. It was not built. Couriers that mean to move a
  client can finish the handshake and then send too slowly, which nobody can tell from a guard's doing. And of the accidents that take five paths in
  a 10% raid, only one in 40 takes no middle, whose death the guard alone can report.

## Winning the time back

**Problem.** On loopback the p99 had gone from 0.73 to 0.81 s at `b34bd3e` to 0.78 to 0.93. Four in five of the slowest 1% had lost their guard.

**What was lost.** Since `200177b` patience started from a circuit's round trip plus a tick. That round trip is already rounded up, and on real processes
it is mostly 200 ms, so readers waited 300 ms where 200 do. The simulator's is mostly 100 ms, and hid it.

**What could be won.** Detection and asking again cannot get much shorter. But a link that takes over sends 39% more for 2 s, as room for handshakes that it
has already made while warm. A third circuit now runs in that room for 1.2 s. The link's bytes are the same, and a fetch with 3 s or more to go gets 0.6 s back.

| Added wait p99, s | Version 0.3 | Without the extra tick | And with the third circuit |
|---|---|---|---|
| Real processes on loopback, each run | 0.78, 0.81, 0.83, 0.84, 0.86, 0.88 | 0.80, 0.83, 0.83 | **0.75, 0.77, 0.79** |
| Their worst fetch | 1.2 to 4.3 | 2.4 to 4.5 | 1.0 to 3.4 |
| Real processes with 80 ms round trips and 0.5% loss | 1.99, 2.02, 2.11 | | **1.84, 1.96, 1.97** |
| Their worst fetch | 2.4 to 8.5 | | 3.7 to 6.1 |
| Simulator, short path | | 0.72 | **0.65** |
| Simulator, long path | | 1.79 | **1.60** |
| The median of readers whose guard froze, short / long | | 0.65 / 1.69 | 0.12 / 1.22 |

The real runs are `bench --servers 60 --clients 400 --fetches 1500`, and the simulator's are `raid_wait --seeds 10 --clients 400`. On loopback servers sent 133 to 136 KB
for each reader-second in all of them. The extra tick alone is within the noise of three runs.

**What is left.** Real processes are 0.1 to 0.3 s slower than the simulator, and have a few waits of several seconds, which we did not trace. The rest are
fetches that end within 3 s of the change, and readers who lost circuits but not their guard. R7 forbids their link to speed up.
A third circuit that starts with the other two would help the first kind, but the client's batch has no room for it until the guard has answered.

**What failed.** The first delay line for `scripts/long-path/run` had one queue. Round trips grew to over a second, and no client of either version got to fetch.

The figures on the long path were taken with `scripts/long-path/run`, which was written at the same time as `examples/wide_area.rs` and did the same. The example stays, and now also loses single segments.
