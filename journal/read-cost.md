# What busy readers cost

**Problem.** 500 readers who fetch without pause on 30 servers were over both budgets: 120 KB and 2.7 ms a reader-second.

**Method.** `lanternshelf bench --servers 30 --clients 500 --fetches 2000 --client-threads 2`, with disks in memory, in turns, on a shared
32-core virtual machine whose load average was 24 to 52. The split between the pools is from `/proc` over the first 16 s.

| Two runs each | Sent, KB | CPU, ms | Paced pool | Work pool | Added wait p50 / p99, s |
|---|---|---|---|---|---|
| Replayed load times (ba05f24) | 127.3, 125.5 | 2.98, 3.08 | 2.74, 2.72 | 0.42, 0.41 | 0.26 / 0.92, 1.08 |
| **A call for each hit (da292c0)** | 122.6, 122.5 | 3.81, 3.63 | 2.98, 2.76 | 0.97, 0.96 | 0.26 / 1.17, 1.15 |
| That, with naps from 80 wake-ups in 100 ms instead of 300 | 122.2, 123.1 | 3.04, 2.93 | 2.17, 2.14 | 0.95, 0.97 | 0.26 / 0.97, 1.04 |

An earlier run of the old design sent 136.6 KB. Idle readers cost 112.9 KB.

**A wrong guess.** I expected copying, hashing and decoding of blocks to be the cost. In a profile, 85% of the samples were in the paced
pool, which does the same for idle readers, and a quarter of all were the kernel waking its threads. BLAKE3 was 0.3%. The largest item
of the read path was Reed-Solomon for rebuilds, at 2.3%. So neither ranged reads nor fewer copies could have mattered.

**Bytes** came from blocks that expired while in demand and were loaded again, and from rebuilds that fetched their siblings afresh every
half second. Now a block stays while it is read, and rebuilds use the cache. Most of what is left should be each courier's first load of a block,
which a run of two minutes cannot spread far.

**CPU went up**, because a hit that cannot be timed makes a call ([cache-timing.md](cache-timing.md)): about 0.55 ms for each second of
fetching. A reader who fetches a tenth of the time pays a tenth of that.

| Ways to make that call cheaper | Outcome |
|---|---|
| The holder answers at once unless disk work is running (da292c0) | Kept. In one pair of steady runs the work pool took 0.85 ms instead of 1.13, and 12 wake-ups instead of 22 |
| No call for blocks that are read often | Not built: a spy can make a block look so |
| One call for several readers | Not built: a courier sees a popular block a few times a second, and a call lasts milliseconds |

**Waits** did not change. `raid_wait 40 2 0` gave p50 / p99 0.48 / 1.26 s before and 0.48 / 1.28 after; `raid_wait 24 40 0.5` gave
1.47 / 2.89 and 1.42 / 2.84. (With only 8 seeds the first p99 was 1.26 and 2.21.) A flash crowd of 500 had a p99 of 0.48 to 0.49 s in two runs of each.

**A hotspot** now costs its two holders a small call for each read. In three runs of the `hotspot` example the busiest holder sent
1.24 to 1.30 times the mean number of blocks, as before, and answered about 2,000 such calls. By calculation, 2 million readers of one file in
ten minutes are 1,700 calls a second at each holder of its blocks.
