# B223: retiring servers use up capped repair (open)

**Found by** the second history tester, a model. Three of 20 holders retired and two died, at the two-hour cap. After 30 minutes about 200 of the dead servers' 870 blocks still had two copies.

**Cause.** A retiring holder says that it lacks every block, so that nobody counts on it. Its hand-overs are therefore as urgent as copies that are really missing.

**Why it is open.** There was no time to try a fix, and one is possible. Lowering the need in the retiring holder's own offers is not enough, as its co-holders offer the same blocks as third copies.
It cannot say "holds" either: 0.4 would ask for a proof, get none and call it a cheat. So it takes a new question to closed candidates, and a need between `ThirdCopy` and `Move` that still goes on to fallbacks.

**Test.** `repair::capped::known_bug_b223_a_loss_heals_under_the_cap_while_others_retire`.
