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
