# Writes behind a courier's own throttle

A courier ran 16 stores at once whatever its bandwidth. Their blocks queued inside its connections, in front of its pings, so holders looked deaf or stalled.
Each fallback then lengthened the queue.

A block now waits for its bandwidth before it is sent or timed, and a courier starts only the stores that can end within the errand's 8 s.
Longer timeouts were not tried: they would leave the queue in front of reads, and slow the way round a frozen holder.

`scripts/publishing.py throttled` on 12 real servers, one run each on a loaded machine. The second column is a debug build.

| Case | 0.3 | Now |
|---|---|---|
| 16 `desk` reporters, 4 MB each, 50 Mbit/s | 6 saved in 156 s; 4.89 copies a block | All saved in 46 s; 3.00 copies. The ports need 40 s |
| One `newsroom` reporter, 32 MB, 100 Mbit/s | Saved in 26 s; 3.62 copies | Saved in 22 s; 3.00 copies. Two couriers need 20 s |

A courier under about 10 Mbit/s cannot send one stripe in time, and now says "busy" at once.
