# B240: an address that was admitted before the move was forgotten

**Found by** the third stewards' tester, a model. All stewards ran `steward admit` with a holder's new address while it still ran at the old one. After the move it stayed silent. B218's fix caused it.

**Cause.** `admit` listed the new address first. The next probe was answered at the old one, which counted as a move back, and since B218 a move erases the address that was left.

**Fix.** While the server answers, `admit` backs a new address as an approval does, and the server stays listed where it is until it moves. The command says so, and counts only the stewards that back the new address.

**Left over.** If the server is silent, `admit` lists the new address at once, as B218 has it. Should it return at the old one, it is silent until it moves, and a lone steward's vote for the move is dropped.

**Not chosen.** Telling a move back from a move by the lists alone: they look the same to the last steward of a real move.

**Test.** `stewards::decisions::an_address_that_is_admitted_before_the_move_is_kept_until_it`.
