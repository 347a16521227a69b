# B270: a backup of a home lost its allowance after a change of steward

**Found by** the fourth operators' tester, a model. A home was backed up, spent one token, and had the rest signed by a new steward. The backup was put back, and all its tokens stood out. After two new stewards it had none.

**Cause.** A home sends a random token in place of a spent one, and a repeat was free only if all 16 of a piece were the same. The backup's piece differed in one, and the allowance was used up.

**Fix** (`mint/counting.rs`). For tokens that it signs again, a steward also remembers each one. In a piece that has some of those, it signs just those. The wallet now judges each token by its own signatures.

**Not chosen.** Room for a second try would give an altered client another allowance. Erasing the tokens that a steward leaves out would let one steward destroy them, and asking the witnesses then would tie them to the pass.

**Cost.** 16 bytes in the ledger for each token that is signed again. The spent tokens show in the backup as standing out.

**Still open.** If the home or the new steward ran 0.4 when the tokens were signed again, the steward has only the hash of the whole piece. It cannot tell the backup's request from a second allowance (`known_bug_b270_…`).

**Test.** `passes::claims::a_backup_keeps_its_tokens_although_the_home_had_them_signed_again`.
