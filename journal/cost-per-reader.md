# What a reader costs beyond its links

Both measured with `lanternshelf bench` on quiet 8-core virtual machines, old and new alternating.

## Wake-ups

**Problem.** At the target density a reader cost 0.66 to 0.83 ms of CPU a second, against an aim of 0.7. In a profile, the two
largest entries were the kernel switching to the beat thread and waking it, a fifth of all samples. Encryption was under a tenth.
A guard's clients each send at their own moment, so it woke for every packet.

| `--mode idle --servers 12 --clients 2000`, three runs | CPU, ms |
|---|---|
| Wake for each packet | 0.75, 0.80, 0.66 |
| **Sleep up to 2 ms whenever a crowded thread runs out of work** | 0.57, 0.54, 0.62 |
| That, with thin link-time optimisation and one code unit | 0.60, 0.54, 0.65 |

The wait did not change (p50 0.25 s; p99 1.07 and 1.32 s against 0.98 and 1.10). On another machine the landed version gave 0.61, 0.68
and 0.73, so machines differ by as much as the gain, and the aim is met narrowly.

**Wrong guesses.** Link-time optimisation gained nothing and made the build several times slower. And the first rule for "crowded",
four wake-ups in 2 ms, also caught one fast client's large batches. It is now 300 in 100 ms, which only a dense guard reaches.

## A heartbeat, and less padding

**Problem.** In a small busy fleet (60 servers, 400 readers) a reader cost 9 ms a second. Nine tenths of that was on the beat thread, in a flat profile
led by switching threads. A relay woke for every batch that came or went, though a cell can only leave at some link's tick.

| Three runs, side by side on a quiet 32-core machine | CPU, ms | Added wait p50 / p99, s |
|---|---|---|
| Version 0.2 | 8.7 to 9.3 | 0.26 / 0.95 to 0.98 |
| Warm links that rest | 8.3 to 8.8 | 0.25 / 0.74 to 0.76 |
| **And waking only every 10 ms** | 5.0 to 5.3 | 0.27 to 0.28 / 0.73 to 0.81 |

20 ms is the shortest tick, so a heartbeat that long would skip some. What remains is one batch for each cell on each hop, as a link has only two or three circuits.

Going up, each batch has room for one more cell, which is 7 KB a reader-second in that fleet. We tried to save it, in the simulator:

| Room going up | p50 / p99 in raids, s |
|---|---|
| **160 bytes** | 0.26 / 0.66 |
| 80 | 0.29 / 0.76 |
| 40 | 0.30 / 0.76 |
| 40, and a tick of at least 50 ms (another fleet and seeds, where 160 gave 0.23 / 0.72) | 0.31 / 0.82 |

We kept the wait and miss the bytes. At density, 104 KB is out of reach: three links down and two up are 102.4 KB before any framing.

## Blocks fetched twice

**Problem.** When couriers' caches were made small for test networks, readers that fetched nonstop cost 316 KB a second instead of 126.
Three blocks for each block delivered explained only half of the rise. The client cut every block between its two circuits, so both
couriers fetched all three. A large cache had hidden that, and an unpopular file would have paid it on a real network.

| With a 2 MiB cache | Sent, KB: 300 readers, steady | 500 readers, raids | Added wait p50 / p99 in raids, s |
|---|---|---|---|
| Cut every block | 246, 238 | 317 | 0.26 / 1.08 |
| **Cut only near the end of a file** | 187, 187 | 240 | 0.25 / 0.98 |
