# A simulated year

**The problem.** Every test of copies began with a fresh fleet and ended within minutes. The gaps that testers found came from a network's life, and some show only weeks after their cause.

**The scenario** (`crates/admin/tests/year`). Twelve servers grow in steps to about 40 holders, shrink, and grow again. Every server restarts each week, and each week has one event: a loss, a replacement, an outage, a wipe, a resize, wrong dates, slow disks or a publish.
The seed draws their order and size, the number of operators, and the holders on plans. Every four seconds a checker counts the copies in the stores, and has the real code of `steward status` judge copies and room.

## Getting through a year

| Option | Verdict |
|---|---|
| Run it all | A simulated minute takes seconds, so a year would take weeks (calculated) |
| Jump the dates, as `raids::churn` does | A keeper distrusts a jump, so no copy would ever end |
| **Pause every machine, and let the timers run on** | Chosen. A year takes a little over three minutes |

## What it found

| Bug | How it showed |
|---|---|
| B5530 | The status passed just after a wipe, with 31 of 144 blocks a saved copy short |
| B5007 | Outages and replacements left gaps in the round after a loss |
| B5531, B5533 | The status passed while copies were on their way |
| B5532 | With four operators, the same blocks were short again and again |
| B3802 | After a loss, up to 10 keepers held the blocks that they kept |
| B5534 (open, not traced) | In one year a newcomer stayed new for the 180 grace periods watched |

The first run had up to 12 of 312 blocks short for weeks. After the fixes, seven seeds ran. Four had no short block, and three had one, which was not traced. Those three had three or four operators.

**A wrong guess:** that all the gaps came from changes of the ring. After the first fix for that, most were left. They went with the next two together: going back for late blocks, and B5532.

## What it does not show

- **That SPARE1 holds.** The checker counts a copy that went with a lost disk until it would have ended, since nobody gives it again (B3381). Without those, up to a tenth of the blocks had two copies or one while the status passed. It also counts a keeper that stands in for a holder (B3802), and the test allows three short blocks for what is left of B5007.
- Faults last for minutes, and disks are under a third full. Nothing is read, and no holder is silent for long enough to be away.
- It has not run on 0.8, which lacks the calls that it uses, or on hundreds of seeds.
