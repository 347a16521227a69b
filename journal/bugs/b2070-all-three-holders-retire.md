# B2070: a block was decoded while its three holders retired

**Found by** CI. `repair::capped::a_loss_heals_under_the_cap_while_others_retire_into_the_reserve` left 2 blocks short after 30 minutes.

**Cause.** All three holders of one block were retiring. Their plans counted three copies, so every offer was a move, and gave way to the repair of a loss.
The search for lost blocks counted none, and waits only so long for a retiring server (B297). It had the block decoded.
That took 16 blocks of the receiver's cap, or 800 s, while two copies that it had promised waited.

**Wrong guesses.** Dropping retired holders at once (B1700): none finishes retiring in this scene. Repair's new rate (K16): it needs a `bandwidth`, and the scene sets none. The cause is older than both, and a new random stream reached it.

**Fix.** A block's first copy on a staying server is urgent, however many retiring ones have it. The other two remain moves.

The failing fleet, with the retirements and the loss put off by 7 to 63 s, nine runs each:

| | The last block gets a staying copy by minute | Runs with a decode | Healed by minute |
|---|---|---|---|
| Before | 6 in three runs, 19 to 24 in six | 2 | 26 |
| After | 4 or 5 | 0 | 26 |

Eight other fleets, in which one block's three holders retire, had no decode before or after.

**Cost.** One urgent copy for each block whose holders all retire.

**Left.** As after B297, a last copy whose urgent offer waits longer than the search does is still decoded, and a decode delays what its server has promised. None of the 17 runs with the fix had one.

**Tests.** The one above, unchanged, and new rows in `plan::tests::a_copy_that_replaces_a_retiring_one_is_urgent_only_if_copies_are_missing`. Both fail without the fix.
