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
