# B241: a volunteer's present request was refused as withdrawn

**Found by** the third stewards' tester, a model. With a move approved, a volunteer asked for a new capacity, and then again with the new address. No steward could approve it. B163's fix caused it.

**Cause.** While both addresses are in force, the two requests call for the very same vote, and a vote was refused if it fitted any withdrawn request.

**Fix.** A vote is refused, or taken back, only if every request that it fits is withdrawn. It costs nothing.

**Test.** `stewards::withdrawals::a_change_is_not_taken_for_a_withdrawn_one_that_named_the_other_approved_address`.
