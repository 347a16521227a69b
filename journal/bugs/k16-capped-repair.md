# K16: capped repair has little to spare

**Found by** earlier measurements, in [repair's queue](../repair-queue.md). It has three parts.

**A receiver that promises and never fetches (fixed).** Its promise was passed over only after 30 minutes, so the copy was always late. A source now waits only for the promised time,
1,230 s at the usual grace period, if it has sent no missing copy for ten minutes. Test: `repair::rogues::an_accepted_offer_that_is_never_fetched_is_passed_over_within_the_deadline`, which used to allow 34 minutes.

My first try passed over every promise at that time. Honest receivers at the cap then got second offers, which used up the cap. These are seeds 1 to 4 of `repair_pace CASE 30 100 SEED`, in seconds:

| Case | Passing over at 30 minutes | Always at the promised time |
|---|---|---|
| `holders`: three of 20 are lost | 1,750, 1,650, 1,590, 1,650 | 1,870, 1,650, 1,630, 1,670 |
| `again`: the same, after the repair of one more | 1,810, 1,810, 1,750, 1,750 | 1,990, 2,110, 1,970, 1,910 |

With the condition, and the other repair fixes of the time, they take 1,630 to 1,710 s and 1,750 to 1,850 s.

**Holders that offer remains** is B10.

**A second loss at the cap (open).** In `again`, the survivors' caps carry 47 copies a minute and 1,137 are missing. That is 1,450 s after a grace period of 300 s, and repair comes within 100 s of it.
After the loss of two holders, three more need 1,900 s. No schedule can do that: the server would have to pass the volunteer's `repair_rate` (OPS1) or begin within the grace period (OPS6).
`repair::capped::known_bug_k16_a_second_loss_heals_under_the_cap` shows it.

## Why no schedule can fix the rest

Each missing copy is a block that some survivor must receive. In the test, 3 of 18 holders go, so each of the other 15 must take a fifth of what it has, which is 22.2% of the data by which its cap was set.
The cap moves that data in 7,200 s, so this takes 1,600 s, and the grace period leaves 1,500. Blocks are noise and do not compress, and a decode takes 16 times as much.
Any cap has such a loss, so P4 can hold only where the volunteers' caps allow it. With no `repair_rate`, the cap is a share of `bandwidth`.

## Counted in the test's run

After the second loss 504 copies were missing. In the 1,500 s after the grace period, the 15 survivors' caps let them receive 449, and they received 381. A perfect schedule would leave 55 missing.

## A quarter of the port, even an idle one (partly fixed)

**Found by** the runs with full disks, and traced by the reviewer of 0.6, a model. A tenth of the servers took 55 minutes, and 30 need about half of each port.

**Fix** (`repair/rate.rs`). Each second, repair's cap becomes what lanes, visits and twice the other calls leave, between 25% and 70% of `bandwidth`, and within `repair_rate`. No link's rate depends on it.

**Test.** `repair::capped::repair_takes_over_half_of_an_idle_port`.

**Left.** Repair does not come ahead of visits. If a holder took its loans back, guards would go on granting them, and visitors would lose their circuits just when a tenth has failed. Guards must lend less first, and they cannot see how much there is to repair.
A volunteer's own `repair_rate` still binds, and the stewards do not learn it.

## Ahead of visits

**Fix** (`repair/rate.rs`). Each server works out from the roster which share of the ring has gone in the last 25 minutes. A holder takes the rate that ends its part in 20, from what lanes and reads leave, and promises only what that rate can fetch.
A guard asks nine holders how full they are, in percents that are renewed hourly, and lends that much less from its next mark. Holders take no loan back, so no visitor loses a circuit. Nothing that repair or a reader does enters a link's rate.
`steward status` asks 64 holders the same, with the rate that their volunteers and steady lanes leave, and fails if the largest tenth would take over 30 minutes. It does not know of reads.

**Not built.** Guards that ask for repair's backlog: reads slow it, so lending would follow demand. Guards that take every disk for full: one loss would end all visits of a young network.

**Cost.** Visits get less for all 25 minutes, even if repair ends sooner, or if the holder had retired. Call 182 is new.

Each run loses 3 holders of 30 servers, with disks and ports in the target's proportion. Times are at full size.

| Build | Simulator, idle ports of 30 KB/s | `repair.py visited`, in a fifth of the time | Its visitors' 300 KB: median, worst, failed |
|---|---|---|---|
| Before the loss | | | 5 s, 11 s, 0 |
| Reads keep only a tenth of the port | 29 minutes | 41 minutes | 10 s, 186 s, 2 of 304 |
| Reads keep their peak, and promises follow the rate | Far too slow, and stopped | 41 minutes | 11 s, 25 s, 0 of 471 |
| **As built:** reads keep their mean | 27 minutes | **39 minutes: a miss** | 11 s, 26 s, 0 of 410 |

The real runs shared 19 cores with a load of 130 to 270, so they overstate by an unknown amount. In them steady lanes take a quarter of each port, and reads nearly another.

**What failed.** The first build starved reads, and its last blocks waited at the holders with the most lanes. The second took each block of repair that left a second late for a burst of reads.

**Left.** Where steady lanes and reads take half of each port, the rest is too little, and neither may give way (R7, P3). A volunteer's own limit binds too.

**Tests.** `repair_comes_ahead_of_visits_whatever_they_fetch`, in which 81 blocks stay short without the fix, `a_loss_takes_nothing_from_visits_while_disks_are_nearly_empty`, and the unit test in `repair_time.rs`.

## The tail in receivers' queues (fixed, and still a miss)

**Trace.** We ran `repair.py visited` on three cores of its own, and read every server's counters each 10 s. The loss took 416 s of the 360 allowed, so overload explained only part of the 39 minutes.
About 90 s before the end, four of 17 holders had nothing left to fetch, while two had over 450 blocks each.

**Cause.** A holder promised what it could fetch in the whole 20 minutes, however many of them had passed, and kept its promises when its rate fell.

**Fix.** It promises what its smoothed rate can fetch in the time that is left, and gives back third copies beyond that. Their sources offer them to the next candidates.

| One run each | Repair, in minutes at full size | Visitors' 300 KB: median, worst, failed |
|---|---|---|
| Before the loss | | 5 s, 12 s, 0 |
| bd16d191 | 34.7 | 11.8 s, 31 s, 0 of 330 |
| **With the fix** | **31.7** | 13.1 s, 28 s, 0 of 292 |
| And with repair filling the port (undone) | 31.2 | 15.6 s, 37 s, 0 of 221 |

The last two rows are test builds, and the one above them is a release.

**What failed.** In the last row, reads could grow by only an eighth, repair took all the rest, and a holder could receive a quarter more than it sent. That gained half a minute, which may be noise, and cost visitors more.

**Cost.** Visitors wait a second longer. A copy that went to a fallback is moved later.

**Left.** The queues now end within 20 s of each other, and ports are 90% full. Of 400 KB/s, steady lanes take 95, reads 65 to 130, and repair 190 once reads have settled. That takes the first third of the time.
The stewards' verdict also comes about 12 s after the grace period, which this scale counts as a minute.

**Test.** `third_copies_that_would_come_too_late_are_given_back`, which fails without the fix. Only the script shows the miss beside visitors.

## Six runs with the longer burst (still a miss)

**The floor** is about 280 s of the 360: the verdict takes 62, and each survivor must send 46 MB in the 211 KB/s that lanes and reads leave of its 390.
**Trace.** Ports are 90% full, and repair gets 190 KB/s. It takes 40 to 60 s to get there, since loans end only at a mark and their reads after it. The last 15 to 25 s are the queues of the slowest holders.
Guards with few steady lanes still lend one step, though the others' steady lanes already fill the holders. That costs a holder about 15 KB/s, and the reads on top.

All ran beside other work on 24 cores. Every fetch was exact.

| Build | Load | Repair, in minutes at full size | Visitors' 300 KB: median, worst |
|---|---|---|---|
| 524657ab, release | 90 to 140 | 29.0 | 17 s, 39 s |
| With [B3460's fix](b3460-repair-on-a-real-plan.md), test build | 100 to 140 | 29.7 and **30.6** | 15 and 13 s, 35 and 27 s |
| Later, and visits leave 5/3 of repair's extra need, not 4/3 | 100 to 280 | **34.5, 32.2 and 34.4** | 13 s, 27 s |

**What failed.** The last row (ca875f18, removed in 3440643e) should have ended nearly all loans. Holders still lent 17 to 20 KB/s, and why was not traced. Its times are probably the load's, or those of other changes since the row above.

**To try.** Trace what a guard takes the need to be. Then have it go by the holders' own steady lanes, and not by its share of them. And run it on calm cores.

## Three runs on cores of their own (still a miss)

The release build of 8356e046 had four cores to itself, on a machine whose other cores and disk were busy. All 887 fetches during repair were exact.

| Run | Repair, in minutes at full size | Visitors' 300 KB: median, worst |
|---|---|---|
| 1, with counters read each 10 s | **33.7** | 13.3 s, 28 s |
| 2 | **31.3** | 12.8 s, 31 s |
| 3 | **32.7** | 13.5 s, 26 s |

So the miss is not only the load's. These runs came before `sprint` was slowed and lengthened.

**Trace of the first.** Each survivor must receive about 49 MB in the 298 s after the verdict, which is 165 KB/s. Ports sent about 355 KB/s of their 400, with steady lanes at 95 and reads at 60 to 140.

- Loans ended 25 s after the verdict, and then came back at 10 to 35 KB/s for each holder. Repair took 110 s to pass 170 KB/s, and then kept between 150 and 210.
- Moves from fallbacks took 2,400 of the 27,400 blocks that were sent, most of them in the last 45 s.

Neither is enough alone for a sure pass, and nothing was changed. Lending less changes links' rates, so its hiding must be scored first.

**To try.** End all loans while repair needs over a third of the port, and let no move start anywhere until the aim has passed.

## Why loans came back

**Trace.** In the simulator, with the hardware of `repair.py visited`, guards planned no room for visits and still lent 230 to 790 KB/s in all. A guard gave every newcomer the lowest step if it had room itself, and ended that only at the next mark.

**Fix.** Once repair needs over half of the holders' ports, guards lend nothing, to newcomers either. That follows only from losses, so no link's rate follows demand. A holder also sends no move while it has a large repair and its surveys still find copies missing.

| Simulated, one seed; P4 allows 360 s | Repair | Blocks sent | Visitors' 300 KB: median, worst |
|---|---|---|---|
| Three files, which couriers cache | 310 s | 24,574 | 9.6 s, 18 s |
| **The same, with the fix** | **300 s** | 23,469 | 9.7 s, 18 s |
| No cache | 350 s | 24,464 | 11.6 s, 28 s |

The two changes were not measured apart.

**Cost.** For 25 minutes after such a loss, visitors have only their steady lanes. Retirements and growth wait for the repair.

**Left.** The simulator did not show the miss, and the real script was not run again. So K16 stays open.

**Test.** `capped::k16_a_visitor_who_comes_during_a_large_repair_…`, which fails without the fix.

## The real script on that code

Test builds, on 24 shared cores with a load of 30 to 70. P4 allows 360 s, and the script looks every 5 s and then takes 2 s to count.

| Build | Repair | Visitors' 300 KB: median, worst |
|---|---|---|
| 5c53d416 | 358.3 s | 12.0 s, 24 s |
| The same, with counters read each 10 s | 358.0 s | 11.7 s, 22 s |
| Surveys put together during a large repair (removed) | 349.1 s, but the machine's disk filled and some visitors stopped | None |

So it passed twice with nothing to spare, and a third run was not made. The script takes 11 GB, not the 8 that it said.

**Trace.** The 17 survivors move 105 to 110 blocks a second in the end, which would do it all by 290 s. But for the first two minutes they move 55 to 80. Reads then take a third more, and repair makes 1,000 to 2,000 calls a second.

**What failed.** I took those calls for many small surveys, and spaced surveys 10 s apart. A holder then made about 15 surveys, and still 7,000 calls. The first two minutes were no faster, so it was removed.

**To try.** Count those calls by kind on real processes. The checks for blocks with no copy run in just those minutes, and their reads are outside the cap, as in B2203.
