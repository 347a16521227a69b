# Keep every holder connected

**Problem.** A courier kept 64 holders connected, or four for each circuit. A read from any other waits as long as a handshake, even if the connection is open, so that [its time shows nothing](cache-timing.md).
A visit's tail goes to any courier and lasts seconds, so in a large fleet with few readers nearly every read waited.

| Option | Outcome |
|---|---|
| Always keep all | A fleet of 3,000 with no visitor would hold two million connections, and so would its tests |
| More holders for each circuit | The count rises only once the tail has come, which is too late for it |
| Make a cold call cheap, with TLS's early data | Not built. TCP's round trip would stay, and a call could be replayed |
| **Keep all for 30 minutes after carrying a visit's tail** | Built in b7856db6, and [removed](#why-it-was-removed). It follows tails, busy or idle, and never reads. Steady readers gain too |

The simulator, 80 ms, 12 visitors, before the usher's cushion went (`SERVERS=750 EARLIER=100 ONLY=fetch` with the table of [reading ahead](reading-ahead.md)). Median and worst, in seconds:

| | 750 servers, before | After | 60 servers |
|---|---|---|---|
| 10 or 30 KB | 0.98, 1.04 | 0.88, 0.97 | 0.85, 1.07 |
| 200 KB | 1.21, 1.33 | 1.05, 1.13 | 1.05, 1.14 |
| 1 MiB | 2.65, 3.74 | 2.37, 2.54 | 2.39, 2.59 |

A frozen holder is also given up after one round trip and a half, where a cold one got three times that. So we left hedging alone.
Among 750 servers at 300 KiB/s, 24 visitors asked just as a tenth of the holders froze, none of them on their paths. The median for 30 KB rose from 0.70 to 0.84 s. Those for 200 KB and 1 MiB stayed at 1.30 and 4.15, since other blocks fill the lane meanwhile.

**The cost** is calculated. A connection is pinged every 45 s, for about 270 bytes both ways. Among 3,000 servers a courier then sends 10 KB/s, which is 1.3% of a plan of 2 TB, and has 3,000 connections.
With 10,000 clients online that adds 1.2 KB/s for each, to a budget of 120. Above 500 circuits a courier kept them all already. It dials 32 a second, so the first visits after a start still wait.
Our first version let reads change the order of those dials ([B3360](bugs/b3360-warm-set-grew-by-reads.md)).
Neither memory nor processor time was measured on real sockets.

**Not tried.** A block of 32 KiB passes a new connection's first window, so the first one from each holder takes a round trip more, which the simulator does not model.
Pings could be 150 s apart. The hedge could follow each holder's own round trip.

## Why it was removed

Among [3,000 real servers](where-the-time-goes.md), 50 to a machine, it asked for two million connections. Within four minutes the machines' tunnels were full, and dials began to time out.
Each courier dialled every missing holder again in each round. One machine then opened 11,900 connections a second, and had 5,900 established beside about 60,000 under way. We stopped the run.

A courier on a machine of its own would have had room. But one whose line falters would do the same to it, since nothing backs off, and the design cannot be measured at full size. So a courier again keeps four holders for each circuit, and the test of the removed rule went with it.
**To try:** halve the set while most of it fails to connect, and ping less often. Dials now [back off](cold-holders.md).

## The second attempt

**Problem.** A [trace among 3,000 servers](where-the-time-goes.md#the-fourth-run-among-3000-with-a-trace) gave a read 367 ms at its courier, of a floor of 80. Only 7% of blocks needed no dial.

**Decision.** Each circuit adds four holders a second to the set, and the set fades over an hour. So dials come at the pace of the load, a fleet with readers keeps everyone, and one with a lone client stays cheap.
Pauses after a failure differ between couriers, or a holder that returns would have a thousand handshakes at once. Pings are 150 s apart. A read asks a warm holder before a cold one. New connections take at most a tenth of a courier's bandwidth. A tester pointed out that a courier on a 2 TB plan would otherwise spend its whole rate on them for five minutes.

**An open connection is not enough.** Its first block still passes TCP's first window, and BBR then paces by the little that it has seen. Two Python sockets behind `wide_area`, at 80 ms, after 24 s of silence, medians of five:

| Ms for 33 KB | The first block | The next |
|---|--:|--:|
| BBR | 181 | 123 |
| BBR, started afresh before the block | 177 | 97 |
| 14 KB of padding after the handshake | 140 | 126 |
| 14 KB, and started afresh | 107 | 96 |
| 20 KB, and started afresh | 103 | 95 |
| **33 KB, and started afresh** | **98** | **93** |
| CUBIC, with or without padding | 190 | 188 |

So by itself the connection saves 164 ms, the padding 54, and the fresh start 29. Padding of 14 KB ran among 3,000 servers. We then made it a whole block, so that a padded connection cannot be told from one that has carried a block.
A holder on CUBIC forgets its window in any silence, and gains only the handshake.

| `waits.py --share 0.08 --seconds 240 here --servers 240`, on eight cores, once each: p50 / p90 / p99 | Before | With this and B5600's fix |
|---|---|---|
| A read at its courier, ms | 351 / 620 / 845 | 109 / 184 / 369 |
| 200 KB, s | 1.47 / 1.83 / 2.68 | 1.11 / 1.31 / 1.84 |
| 1 MiB from the launch | 6.36 / 8.10 / 14.1 | 5.99 / 7.28 / 9.18 |

**The cost.** Among 3,000 servers a courier has up to 3,000 connections, and 7 ms more of a core each second while a twentieth of the fleet restarts each minute. Its pings take 3.6 KB/s, and a holder's answers half of that.
A courier receives up to 70 MB after a start, and a holder sends 35 MB after one. A holder whose bandwidth is in use sends no padding. All but the processor time is calculated.

**Our wrong guess** was that a warm set would mend the cache's game by itself. It made it worse, until [B3660](bugs/b3660-grown-window.md) was fixed.
