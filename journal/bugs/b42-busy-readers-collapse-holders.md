# B42: busy readers collapsed holders that have a `bandwidth`

**Found by** the links tester, a model. On 18 servers of 500 KB/s, 27 to 32 of 36 admitted readers who fetched at once were told "cannot be found".
On servers of 3 MB/s, ten fast starts made a steady megabyte take 62 to 120 s.

**Causes.** A byte that is read takes three from holders, and calls had a fixed 30% of the port. Replies queued without a limit, and were sent after their callers had left.
The courier then asked more holders, and rebuilt blocks from sixteen others. The client also cut nearly every block between its two couriers, so that both loaded it.

**Fix.** The figure is the least share of its lane that any of the 36 got in the simulator. Each row includes those above it.

| Change | Ample cache | Cache of 1 MiB, as in the script |
|---|---|---|
| None | fetches fail | |
| Calls take what links leave of 95% of the port. A holder keeps a line of 0.4 to 0.9 s, and then says "busy". The courier asks again, and rebuilds only one such block at a time | 0.88 | |
| A capped courier takes its own copy first, and asks late holders last. Small replies do not wait for a block | 0.94 | 0.78 on real processes |
| 98% of the port, less what links really send (B50) | | 0.86 |
| A `reader` fetch queues six batches, not four, so blocks are asked for whole | | 0.93 |

A courier also limits how many reads of fast starts run at once, by the share of holders' replies that are late. The steady megabyte takes 31 s.

A cached block must still take as long as a loaded one (R10). `Has` used to wait behind the blocks on its connection. The new call `MimicGet` takes its place. It waits as a `Get` would, in a line of its own that moves at the holder's rate, and is refused alike.
`Has` itself stays prompt, since seals and repair rest on it.

**Wrong at first.** The first version sent both calls, and cut the mimicked wait off at 250 ms. The privacy tests passed, since none had a capped holder. With one, a spy told cached from loaded with an AUC of 1.0 at 500 KB/s.
At higher rates it was 0.26, since the later of two replies comes later than one. With one call, a full line and each block sent in one piece, it is 0.48 without a cap, 0.48 at 500 KB/s and 0.41 at 3 MB/s (± 0.10).
Reply times while other readers overload the holders are not measured.

**Turned down.** Admitting readers by what they could read would admit about half as many, for a load that they seldom cause. Telling holders which reads are for a fast start would narrow down who asked.

**At full size** (calculated): 2,000 holders of 1 Gbit/s with 2 million readers online have 48 MB/s each for calls. That fills the lanes of about 980,000 readers at once, all on different data.

**What is left.** Past what the ports carry, all readers slow evenly and none fails, but clients ask late reads of their other courier too. With ports for 58% of the demand, readers got 41 to 53% of their lanes,
and holders sent 1.6 blocks for each that was needed. A server with no `bandwidth` set knows no limit, and says "busy" to nobody.

**Cost.** During an upgrade the cache shows more. A courier of 0.4 asks `Has`, so while a newer holder has a line, its cached blocks come sooner. And a newer courier loses a round trip once an hour to find that a holder is of 0.4.

**Tests.** `capped_holders` in the simulator, and `privacy::cache::reply_times_show_nothing_whether_or_not_holders_keep_to_a_bandwidth`. `holder::replies_stay_within_the_bandwidth_limit` asked for 240 blocks at once and expected all of them. It now asks again after "busy", measures against the new rate, and limits each call's wait.

## Overload still fed itself

The script passes, in 62 to 65 s for 61. But with 36 readers on 36 different megabytes, ports of 400 KB/s served 1.6 to 1.7 blocks for each that was needed.

**Causes.** Three kinds of impatience, each right for one slow server and wrong when all are slow. The figures are the median share of the lane, on two seeds.

| Change | Seed 2 | Seed 3 |
|---|---|---|
| None | 0.42 | 0.44 |
| A: a client does not move a late read while its other circuits are late too | 0.50 | |
| B: while many replies are late, a courier asks no second holder if the first answers its pings | 0.48 | |
| A and B | | 0.41 |
| A, B, and busy holders are then asked for 6 s, not 3, since a failed read wastes its other two blocks | 0.54 | 0.56 |
| **As built:** "many" is over a quarter, and the time is 5.5 s, which leaves room within an errand's 8 | **0.54** | **0.53** |

Holders now serve 1.3 blocks for each, where they serve 1.1 with room to spare. The runs are noisy, as the fourth row shows.

**Failed.** Asking 2.4 s ahead, not 1.5, to ride out the holders' lines, made it far worse: 0.29, and 0.75 in place of 0.89 at 500 KB/s. Asking busy holders less often changed little.

**Cost.** In such a crowd, a holder that is alive but sits on a read delays it by up to a second more. Two couriers that both dawdle keep a read until one is replaced.

**What is left.** The last tenth of the ports cannot be had. At 480 KB/s they could just fill every lane, by calculation, and readers get 0.82 to 0.94, with a median of 0.87.
A read needs three blocks and waits for the longest of three lines, and a megabyte loses 0.04 to its start in any case. In the script's case the least share is 0.95.

**Tests.** `capped_holders::overload_does_not_feed_itself_with_reads_that_are_asked_twice`, whose seed gave 0.39 and 1.6 before, and `known_bug_b42_readers_keep_their_lanes_on_ports_with_little_to_spare`.

## B42 and B590: asking nothing of a tail that is about to end

Blocks that a courier is loading when its tail ends are served again. So the client was made to send no further read in a tail's last 3 s. On seed 3:

| Ports | Slowest reader, median, blocks served for each: as it is | With that |
|---|---|---|
| 400 KB/s | 0.47, 0.52, 1.31 | 0.46, 0.51, 1.30 |
| 480 KB/s | 0.73, 0.83, 1.15 | 0.75, 0.81, 1.15 |

It gains nothing, and was not kept.
