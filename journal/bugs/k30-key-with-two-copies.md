# K30: a key can come while a block has two copies

**Found by** the simulator, in seed 5004542. A signer handed its copy to a rightful holder, which then lost its disk before the key came.

**Why no fix is possible.** A disk can be lost after the last message that the client gets, so no protocol can promise three copies at the moment of the key. P1 promises three acknowledgements, and there are three.
The narrower wish is for three copies while the *signers* are unharmed. For that a signer must keep its copy until the key has come, and it cannot know when that is:

- It cannot wait to be told. The word must follow the key, and a client that is killed then never sends it. The signer could then never retire, or give up a surplus copy.
- It cannot wait a fixed time, unless the client also refuses older receipts. A publish seals all of its stripes after the upload, so one whose sealing takes longer than that time would start again for ever.
  And no disk may show times (R14), so after each restart a holder would have to keep every surplus copy for that long.

A fixed wait with no check by the client would turn the test green and leave the bug for large files, so I did not add one. It would also gain little: the heir's loss leaves just what a signer's loss does, and repair mends both.

**Test.** `repair::retiring::known_bug_k30_a_block_has_three_copies_while_its_signers_are_unharmed`. The simulator's P1 check keeps its excuse.

## The wait, built after all

The argument above shows that no wait covers every publish. But nearly all publishes seal within seconds, and for those a wait is a whole fix.

**Fix.** A holder remembers, in memory, what it has signed sealed receipts for. It removes no such copy as surplus for the grace period and 16 s: 316 s by default. That holds for a retiring server too.

**Cost.** A surplus copy, and so `server retire`, can take that much longer after a publish. A store that is three fifths full does not wait, or copies that have moved would take the last room twice.

**What failed.** Two grace periods, with the survey's usual back-off, left surplus copies for longer than `a_copy_parked_during_an_absence_moves_to_its_rightful_holder` allows. The survey now comes back when the wait ends.

**Tests.** In `repair::retiring`: `a_block_has_three_copies_while_its_signers_are_unharmed` and `signers_give_up_their_surplus_copies_once_the_key_must_have_come`. The first was the expected failure.

**Left.** A publish that seals for longer than the wait, a signer that restarts meanwhile, and a store that is three fifths full. So the simulator's check keeps its excuse. Test: `known_bug_k30_so_it_has_when_the_seals_take_longer_than_the_signers_wait`.

## The client checks again

The signers' wait left long seals, restarts and full stores. All three are one case: a disk is lost between a seal and the key, and it does not matter whose.

**Fix.** After the seals, the client checks each stripe that it asked to seal over 30 s ago, and seals it again if a copy is missing. If that fails, so does the publish. It makes one pass, so it ends. A check's answer is about 25 bytes, and a seal's has 72 signatures.

**What failed.** I first counted from when the receipts arrived. On `pocket`, holders sign all of a file's stripes in the first seconds, and the receipts take 44 s to come down: 13 stripes were short at the key.

**Cost.** Couriers hear the names of such stripes a second time.

**Left.** A disk that is lost after a stripe's last seal or check: the last 30 s, or the length of the pass. No protocol can close that.

**Test.** `repair::retiring::a_disk_that_is_lost_during_long_seals_costs_no_copy_at_the_key` replaces the expected failure, which had no client.
