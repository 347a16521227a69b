# B551: one operator's invented blocks take the repair reserve (open)

**Found by** a model, whose test failed after an unrelated change. [Last copies](../last-copies.md) has the first attempts.

**Why some of it must stay.** Take a full network in which two of a block's holders were lost and revoked, and one in which the third holder invented that block. No disk shows a payment (R14), so after a restart every disk and message is the same in both.
P4 needs the reserve for the first, and so gives it to the second. Only the amount can change.

**Two attempts to lower it.** Seeds 13 to 17, a flood of five minutes, and a reserve of 40 slots:

| Rule | Free slots of the fullest holder | Saved blocks short after a loss |
|---|---|---|
| Today's: a sixth of the reserve is charged | 36, 26, 17, 34, 26 | 0, 0, 5, 0, 0 |
| An eighteenth | 27, 21, 21, 36, 34 | 0, 0, 6, 0, 0 |
| Each charge holds 4.5 open slots for a grace period | 37, 34, 14, 34, 36 | 0, 0, 8, 0, 0 |
| Both | 38, 30, 26, 33, 29 | 1, 0, 7, 2, 0 |

Neither was kept, since they leave no fewer blocks short and refuse real last copies sooner. I had expected an eighteenth to bound it at a quarter.
By reading, the charge does not govern the fullest holder: a block is charged where there is open room, and its third copy is then free anywhere.

**Next to try.** Keep the last part of the reserve for first and second copies, whoever brings them.

**Tests.** `rogues::known_bug_b551_…`. `on_average_a_long_flood_leaves_half_of_the_reserve_and_few_blocks_short` passes, and holds today's floor.
