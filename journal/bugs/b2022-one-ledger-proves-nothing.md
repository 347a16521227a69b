# B2022: a backup got nothing of a draw that only one ledger had kept

**Found by** a model tester of the fixes, on real processes.

**How it showed.** A home drew while C was down, and A was restored before C returned. With the pass lowered or stopped, the backup got no tokens.

**Cause.** A and C had only B's word, and voting on that would let one steward issue tokens.

**Fix** (`mint/proofs.rs`). A ledger keeps the other stewards' signed votes for each slot that is won. A steward that sees too few votes for a slot asks for those.

**Cost.** Call 167, and a ledger record of about 170 to 270 bytes for each slot with three stewards. Votes travel only for slots in doubt.

**Wrong guess.** The first test passed without the fix. It started the home before the backup, and the home showed the stewards its votes.

**Test.** `histories::a_backup_gets_back_a_draw_that_only_one_ledger_has_kept`.
