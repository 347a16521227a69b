# B551: one operator's invented blocks take the repair reserve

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

**Tests.** `rogues::known_bug_b551_…`. `one_flood_for_all_holders_leaves_the_reserve_…` passes, and holds today's floor.

## With publishes stopping at 55%

**Fix** (`repair/budget.rs`). The charge now goes by the 45% that publishes leave. A charged copy counts as 4.5, with its further copies and parity, and not as 3. One operator may fill a quarter of that room, which is a charge of an eighteenth.

Seeds 13 to 17 and a flood of five minutes, with 200 slots, of which the fullest holder had 90 free:

| Rule | Free slots of the fullest holder | Saved blocks short after a loss |
|---|---|---|
| As in 0.7, with only the lower fill | 34, 33, 27, 32, 23 | 0 |
| A twelfth of the 45%, counting 3, as designed | 34, 40, 28, 51, 40 | 0 |
| **An eighteenth, counting 4.5** | 48, 61, 48, 60, 52 | 0 |

So the lower fill alone kept saved blocks whole on these seeds, and the new charge keeps the last fifth free as well. In a fleet that 0.7 filled to 72%, the fullest holder keeps 34 to 41 slots, where it kept 17 to 36, and no block stays short.

**Cost.** A full holder takes 2.5% of its disk in real last copies from one operator, where it took 3.3%. On disks of 44 slots that left a real block short in `healing::a_full_house_…`, so the allowance is at least four copies.

**Left, for a second reader.** Accounts live in memory (R14), so each restart of a holder renews them, and they refill over 30 days. By calculation, an operator that is never revoked fills a fleet of a dozen servers in three or four rounds of restarts, with `steward status` failing in each. In a fleet of thousands its bucket binds first, at 18 to 36 of its own disks a round.
A water line would end that, and would refuse real last copies in a fleet that has lost a zone or that 0.7 filled. The two cases look alike, as shown above, so I chose the real ones.

**Tests.** `rogues::b551_…` (two) failed before. One floods for 35 minutes.

## A second model reader's verdict

**A fix is left to try, and P4 can be broken, so it stays a known issue.** The argument shows that some invented copies must be taken. It does not show that a restart must renew the allowance.

- "Keep the last part of the reserve for first and second copies", above, has no recorded trial.
- A restarted holder could learn from the stewards or its peers which operators have used theirs up. That needs nothing on its disk.

Restarts are weekly in the target, so the 30 days of OPS12 do not bind. The rest has no test. The fleet of 72%, which an upgrade can bring, still misses the old test's 40 slots.

## Restarts no longer renew the reserve

Stewards ask every holder for its charges in each grace period. They now keep the answers in memory, and a holder that starts asks for its own back. It believes what a majority bear out, and answers no steward until it has them (`repair/recall.rs`).
Peers could not be asked, since charges are told only to stewards.

After a flood and four restarts of all other holders, the fullest kept 35 of 200 slots, and now keeps over 40 (`rogues::b551_nor_do_restarts_…`).

**What failed.** The first version (9787aad0) recalled the whole budget, and `budget::refused_blocks_are_offered_again_…` left 154 real blocks short. A restart is the documented way to let an honest operator's last copies in. So only the part in the reserve is recalled (8cb72c1b).

**Left.**

- Restarts still renew the budget for open room, so OPS12's 30 days hold only for the reserve. Closing that needs an order by which stewards forgive an operator.
- A holder forgets if most stewards restart while it is down.
- An honest operator that has used its part of the reserve now needs more room, and not a restart.
- The fleet that 0.7 filled to 72% (`known_bug_b551_…`). Keeping the last slots for first and second copies was not tried.

## Why the last slots are not kept for first and second copies

By reasoning, not by a trial. An invented block's third copy and a real one's look alike, as above. The old test asks for all 40 slots of the reserve. To pass it, no third copy could use the reserve.
But a tenth's repair takes a holder from 72% to 85%, and most of that is third copies. They would stay missing, which breaks P4 with no attacker. Any smaller line leaves the test failing, and no saved block is short in it today.

So what is left loses no block. It is room: a flood can take 6 of the 40 slots in a fleet that 0.7 filled, and can use up the room for publishes after restarts. The second has a fix, which is an order by which stewards forgive an operator. It is not built.

## The renewed budget in 0.8

Tried: recalling the whole budget after a restart (9787aad0), which left 154 real blocks short, since a restart is the only way to let an honest operator's last copies in.
Not tried: the order that forgives an operator. It needs a new signed entry in the roster, which stewards on 0.7 must pass on during an upgrade, a command, and holders that clear an account once for each such order.
The full recall must not land before it, since that would trade room for real blocks. The roster's format was already settled for this release, so both are left out.

## After B5002

[Most real last copies are now free](../free-last-copies.md), so a restart is needed far more seldom. It is still the only way to let in a real stripe that one operator has nearly all of, past that operator's budget. P4 comes first, so the full recall was not tried again, and B551 stays open.

Holders now fetch a whole offer while a budget is mostly unused. The tests' flood then paid several of them for the same blocks, left 40 to 53 slots on 16 seeds, and so no longer showed the bug. That was the flood's waste, and no fix.
One that offers each holder other blocks leaves 33 to 43 slots in the fleet that 0.7 filled, and 55 to 66 at 55%. The expected failure now uses it.

## All three parts are pinned

`budget::known_bug_b551_…` shows the renewed budget, and `rogues::known_bug_b551_nor_just_after_…` the reserve that is opened to an operator that is left alone (OPS18).
No new fix was built. The full recall needs an order that forgives, which is a new command. And B5002's last fix opens the reserve for longer, since P4 comes first.
