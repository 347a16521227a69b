# B320: a steward that missed a draw refused it once the pass was lowered

**Found by** the stewards' tester, a model. A pass was raised, drawn while one steward was down, and set back. Those tokens stood out for good, and one new steward destroyed them.

**Cause.** Only a new or restored steward had room to sign past today's allowance (B271).

**Fix** (`mint/recovery.rs`). Stewards compare ledgers every minute. A page now also gives what its steward has signed beyond a pass's allowance, and a steward makes room for what a majority give.

**Not chosen.** The counts that pages already had can be copies of one steward's word, so a liar and one restore would have made a majority (B275). Signing up to the highest allowance ever granted would let an altered client ignore a lowering.

**Cost.** One more list in a row of `AskLedger`, which 0.4 does not have. The signature comes within a minute and the client's next retry.

**Still open.** If a signer is replaced before the absent steward has heard from it, only one steward knows of the draw, and that looks the same as its lie. The same holds while a signer runs 0.4, or has not lowered the pass. Raising the pass again for that period makes the room.

Two more ways were thought through. The absent steward could trust one steward's word up to the highest allowance that it had itself granted, but then one steward and an altered client undo any lowering.
The home could show the lost steward's signatures, but they are blind, so nothing ties them to this pass, and showing the tokens would tie those to it.

**Tests.** In `passes::claims`: `a_steward_signs_a_draw_that_it_missed_although_the_pass_has_been_lowered_since`, and `known_bug_b320_it_does_although_one_of_the_signers_was_lost_before_it_returned`.
