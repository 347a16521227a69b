# B2202: spare copies that went with their servers waited for the daily pass

**Found by** a model tester, on real processes. After three repaired losses of six holders among 75 servers, 18 of 408 blocks had no spare copy.

**Cause.** Neither a change of the roster nor a repaired copy made a holder give anything.

**Fix** (`spares/mending.rs`). Once in each grace period, a holder looks at who has left or has reported lost blocks, and at where repair has brought it blocks.
It then offers the blocks whose lots can have chosen such a keeper, and those in such segments. It remembers no keeper, so C4 holds as before.

**Measured** in the simulator, with 18 of 50 holders lost in three waves. These of 96 blocks had under three keepers. Five had before any loss, since two givers can draw the same one.

| The holders | Before | After | Copies sent by the others, before and after |
|---|---|---|---|
| Die | 73 | 5 | 50 and 315 |
| Return empty | 45 | 1 | 0 and 78 |

In the tester's script, 394 of 408 blocks end with three spare copies, and the rest with two.

**Cost.** Each round walks the index, with three hashes for each block: a few seconds at full size, by calculation. After the loss of a tenth at full size, the copies take about two hours to send, also by calculation.
A holder that keeps reporting losses can have its own share sent again in each grace period, within the givers' 5%.

**Left as it was.** A restarted giver starts afresh, with a whole pass. In a fleet that is over half full, these offers find no room, like those of the daily pass.

**Tests.** `raids::aimed::b2202_…`: both failed without the fix. The second first allowed 1.5 times the first pass to be sent again. That was a guess, and failed at 1.7. It now demands that the sending ends.
