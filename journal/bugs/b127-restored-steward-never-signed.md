# B127: a restored steward never signed what was drawn while it was down

**Found by** the roster tester and the posting tester, both models. The reporter's whole allowance stood out for the period, and was destroyed if another steward then left. [B39's fix](b39-restored-ledgers.md) caused it.

**Cause.** The steward copied the others' counts as its own, so the request for its missing signature looked like a draw beyond the allowance.

**Fix.** It still reports the copied counts, so clients draw only what is left. But it also signs that many tokens beyond the allowance. An unaltered client asks for those only to complete tokens that others have signed.

**Cost.** This undoes part of B39's fix: blind tokens cannot be told apart, so an altered client gets one more allowance of signatures from each restored steward, as it did in 0.4. No test shows that. Record 5 in `passes.ledger`.

**Test.** `passes::restores::a_restored_steward_signs_the_tokens_that_were_drawn_while_it_was_down`.

**Turned down.** Copying the draws' hashes cannot work, since tokens are blinded anew for each key. Treating it as a new steward would let any new home draw the allowance again after a raise.
