# B162 and B130: stops are signed, and a majority records them

**Found by** the second tester of the servers (B162) and the roster tester (B130), both models.

**How it showed.** B stopped a pass and went offline. A stopped it too, was lost, and was restored. The pass published again (B162). And one steward's stop became final if another was down until its restore (B130).

**Cause.** A stop lived only in its own steward's ledger. After a loss the others had to guess whether the lost steward had stopped the pass, and [either guess](b129-stops-and-lost-stewards.md) is sometimes wrong.

**Fix** (`mint/stops.rs`). Nobody guesses. A stop is a signed statement that every steward records and passes on, and `pass stop` succeeds only once a majority has it. A restored steward reads from enough others to include one of that majority.
Stops are final, so they form a set that only grows, and need no order.

A former steward's stop must count, or a steward who votes for its own successor would undo it. It counts only with the stops of those who served with it, or one person with an old and a new key could stop a pass.

**What stays a guess.** A steward that was lost while it ran 0.4 left no statement. Until all have compared since the upgrade, its successor takes over any one steward's stop, as before.

**Cost.** `pass stop` exits 1 while too few other stewards run, though it does stop the pass there. Calls 93 and 95, and records 7 and 8 in `passes.ledger`, which 0.4 cannot read.

**Tests.** `passes::stops`. `stops_add_up_although_their_stewards_never_ran_together` and `one_stewards_stop_stays_out_of_force_if_another_was_down_by_then` failed before the fix.

**Turned down.** Stops in the signed lists would survive the loss of every steward, but would tell everyone when a reporter is cut off, and a list holds only 1,024 passes.
