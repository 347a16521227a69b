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
