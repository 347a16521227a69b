# B60: a steward's crash during a draw marked the allowance for the period

**Found by** the feeds tester, a model.

**How it showed.** The steward counted a draw and died. The reporter published a memo. The steward then never signed.

**Cause.** A spent token's seed is replaced by random bytes. The repeated draw so had another hash, was counted anew, and no longer fitted.

**Fix.** An erased token keeps its blinded message for each steward that has yet to sign, and the draw is repeated exactly. Without the seed, that message is independent of the token.

**Cost.** A wallet record of 256 bytes for each such token and steward. A batch that 0.4 has already spoilt stays so until its period ends.

**Test.** `absences::a_steward_that_counted_a_draw_signs_it_later_although_some_of_it_is_spent`.
