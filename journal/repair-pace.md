# Repair's pace follows what surveys find missing (B5004)

**Problem.** The pace came from the roster, so [losses that it does not show](bugs/b5004-wiped-disks-get-no-burst.md) got no burst. But savings must not follow reads (R14), and readers slow repair down.

**Decision.** A holder counts what its surveys find missing in each range, and keeps the highest count for repair's 25 minutes. So the booking is the same however fast repair gets on.
The roster's figure stands unless the count is half as high again. Reads write a few blocks back, and so could touch the count, but never the roster.

| Option | Why not |
|---|---|
| Add reports of wiped disks to the roster's losses | A report gives no amount, so an old disk or one missed publish would count as a whole disk. It misses revocations. Guards do use it, for emptied disks alone |
| The present backlog, over the time that is left | The savings' level would follow reads |
| A receiver's queue | Anyone can make offers up. It counts only at a holder that has found its own disk short |

**What each step gained.** Simulated, with 21 servers on plans, in a fifteenth of the time, so P4 allows 120 s. Two holders that stay away are repaired in 95 s.

| Build | Wiped | Old disks | Back empty after 35 s |
|---|---|---|---|
| 0.8 | 3,233 blocks short | 2,291 short | 2,464 short |
| Counts, cleared when a holder comes back | 103 s | 100 s | 16 short |
| The new count keeps the old deadline | 103 s | | 119 s |
| An emptied holder promises for half of the time | 79 s | 70 s | 118 s |
| **The old pace stands until the new count is in** | | | 112 s |

I first blamed the last column on blocks that were sent twice. A trace showed a stall of 20 s instead: the burst stopped at the return, and the surveys that would restart it waited behind its blocks.

**After a revocation and a restart of all,** a start leaves calls nothing saved. With the port at 14 times the steady rate, one block then outlasts a call's timeout, and repair took 255 s. At 7 times it left 368 blocks after 120 s, and at 4 times it took 113 s, where without the counts 3,167 blocks were short after 135 s.
At full size a block takes 45 ms, so I take that for an effect of the scale, and the test uses 4. It was not run at full size.
