# B2: `server retire` said "safe to switch off" with the only copies

**Found by** the operators tester and the storage tester, both models. After 40 to 50 larger servers had joined, all eight founders were told to switch off, and every file was lost.

**Cause.** A block that could not be handed over counted as the remains of an upload if the stripe's present candidates lacked it. They were all newcomers.

**Fix.** `repair/remains.rs` asks every holder, wherever the ring puts it, and keeps three outcomes apart for a stripe that cannot be read.

| What the holders say | A retiring holder | A draining guard |
|---|---|---|
| More of them wait for its seal than are silent, at least two, for more than 8 columns | Does not wait for it | Cannot learn this |
| All have answered, and have too little of it | Never says "safe". After a grace period the command fails and says why; the server keeps trying | Erases it after a grace period |
| Some are silent | The same | Keeps it, and stops counting as draining |

So "safe" needs positive evidence for each block that stays, and the last copy of a damaged stripe (K34) is no longer written off.

The guard's middle row rested on absence, and lost files. [B140](b140-guards-erased-saved-blocks.md) changed it.

**Cost.** Remains whose other copies have given way cannot be proved, and neither can any where more operators are silent than hold the upload. The command then fails although nothing is at stake.
Each unreadable stripe takes one call to every holder.

**Tests.** Simulator, in `repair::`: `growth::founders_that_all_retire_after_fast_growth_hand_over_every_block`, `growth::a_founder_is_not_done_while_the_others_are_silent_and_out_of_every_placement`,
`retiring::the_last_copies_of_a_damaged_stripe_are_not_taken_for_remains` and `upgrade::a_guard_keeps_a_stripe_that_only_a_silent_holder_could_know_and_holds_up_no_repair`.

**Turned down.** Having others take whatever a retiring server sends. Any holder could then store for free by saying that it retires.
