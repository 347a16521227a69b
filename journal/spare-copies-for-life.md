# Spare copies through a network's life

**The problem.** Testers counted spare copies on real disks after growth, restarts, outages, resizes and wrong dates, and found them short or unused (B5000, B5005 to B5009). Each duty was done once, at a moment that could be missed.

**The design.** What is owed is a state. The bookmark has how far a holder has come, its backlog, its lead, and whether the fleet is crossing the threshold. The copies that may be last ones are worked out anew at each start. One task judges losses and another gives, so a slow giver misses none. `Spares::duty` reports it all.

Options were weighed by reasoning unless they have a figure.

## The threshold

| Option | Verdict |
|---|---|
| Delete it | It would end the dip and the crossing. But a fleet of eight would keep all its spare copies on its founders, and give no more as it grows. Their loss would then destroy every file, which the copies given at the crossing prevent (B3002). Not built |
| Delete it for all but giving | Built first. In a fleet of 12, repair's search then saved abandoned uploads for good: `retiring::a_holder_stops_sending_…` sent 151 blocks, not 47 |
| **The same, but repair searches only if its holder has given or keeps any** | Chosen |

By reading, that search can still save an abandoned upload in a large fleet, as it could in 0.8.

## Growing past the threshold

A copy's giver follows from the ring, and each giver goes at its own pace. So any change of the ring during a fast pass leaves gaps.

| Option | Verdict |
|---|---|
| Founders keep a block until they have given its copies | Exact for one step. It needs the old ring to outlast restarts, and holds up repair's erasing |
| Give when a block arrives | A queue in memory again. Moved blocks would have more copies than new ones, even where 0.8 was exact (R2) |
| Give the same three rounds again, once settled | Old blocks would have up to six copies, and new ones three (R2) |
| **Run three rounds ahead, once settled** | Old and new blocks gain the same three, so they differ only by the gaps that 0.8 left too. Chosen |

From 20 real holders to 40, the 480 blocks had 0 to 4 copies 8, 71, 202, 179 and 20 times before the fleet settled. Afterwards they had 3 to 7 copies 19, 108, 201, 138 and 14 times.

## Outages

| Option | Verdict |
|---|---|
| Wait longer before running ahead | An outage can be as long as any wait, and a raid's next wave does not wait |
| Take the round back when the holders return | Built, and removed before it was committed. Each giver had given another part of it, so their leads differed. A block's holders give in turns, so the next round then skips some blocks. `lifetime::b5008_…` failed on four seeds of five |
| Repeat the third round | The operators' shares refuse it in a full fleet, and new blocks get no repeat (R2). Kept only for the ninth |
| **Go further ahead, and wait for the date afterwards** | Chosen |

Holders that had been cut off were out of step too, and both causes went in one change. So the failures above are not shown to come from taking back alone.

## Dates

| Option | Verdict |
|---|---|
| The stewards' date | One more thing that three machines decide for all. It is the holders who must agree |
| Stop until other holders confirm the date | A holder with a flat battery would give nothing |
| **Take the median of 15 holders** | Liars who could stop a holder can now mislead it, which is no worse. A lying tenth is most of them for one holder in 30,000 (calculated). Chosen |

## What it does not cure

B3160, B3161, B3380, B3381 and B3802 come from what givers and disks must not remember, and nothing here changes that. Of B3380, only the limit of three rounds ahead is gone.
