# B223: retiring servers used up capped repair

**Found by** the second history tester, a model. Three of 20 holders retired and two died, at the two-hour cap. After 30 minutes about 200 of the dead servers' 870 blocks still had two copies.

**Cause.** A retiring holder says that it lacks every block, so that nobody counts on it. Its hand-overs were therefore as urgent as copies that are really missing.
Lowering the need in its own offers is not enough, as its co-holders offer the same blocks. It cannot say "holds" either: 0.4 would ask for a proof, get none and call it a cheat.

**Fix.** A survey asks a closed candidate which blocks it has yet to hand over (call 75, `Retiring`). Only as many offers as there are copies missing stay urgent. The rest go out as moves, which 0.4 understands too.
A retiring copy lowers the urgency and nothing else: it never lets anyone remove a copy. Unlike a plain move, a refused hand-over goes on to the fallbacks.
So a receiver must not promise a move that it cannot make. One whose disk refuses writes now says no, though it still tries one, and unanswered pulls of moves count against their source.

**Cost.** One more call to each full or retiring candidate in a survey. A retirement waits while a loss is repaired. A server that lies about retiring can make a missing copy wait like a move.

**What is left.** Hand-overs stay urgent to a receiver with only its reserve left, or a nearly full network could not retire a server. So do the offers of holders on 0.4, and those for a retiring holder on 0.4.

**Tests.** `repair::capped::a_loss_heals_under_the_cap_while_others_retire`, which failed before, and `plan::tests::a_copy_that_replaces_a_retiring_one_…`.

## Receivers that have only their reserve

**How it showed.** With every disk four fifths full, the same case left 122 blocks short after 30 minutes.

**Cause.** One value said both how urgent a copy is and whether it may use the reserve, so these hand-overs went out as urgent.

**Fix.** A new call, 115 `TakeOver`, offers moves that may use the reserve. The receiver checks for itself that fewer than three staying servers have the block. To a holder on 0.4 the offer stays urgent.

**Cost.** One new call. A receiver with no open room asks about a move's block before it stores it.

**Tests.** `repair::capped::a_loss_heals_under_the_cap_while_others_retire_into_the_reserve`, which failed before, and `repair::retiring::a_server_retires_although_the_others_have_only_their_reserve`.

**Left.** Offers from and to holders that still run 0.4 are urgent, which no change here can alter. That ended with 0.6, which talks to no older version.
