# K30: a key can come while a block has two copies (open)

**Found by** the simulator, in seed 5004542. A signer handed its copy to a rightful holder, which then lost its disk before the key came.

**Why no fix is possible.** A disk can be lost after the last message that the client gets, so no protocol can promise three copies at the moment of the key. P1 promises three acknowledgements, and there are three.
The narrower wish is for three copies while the *signers* are unharmed. For that a signer must keep its copy until the key has come, and it cannot know when that is:

- It cannot wait to be told. The word must follow the key, and a client that is killed then never sends it. The signer could then never retire, or give up a surplus copy.
- It cannot wait a fixed time, unless the client also refuses older receipts. A publish seals all of its stripes after the upload, so one whose sealing takes longer than that time would start again for ever.
  And no disk may show times (R14), so after each restart a holder would have to keep every surplus copy for that long.

A fixed wait with no check by the client would turn the test green and leave the bug for large files, so I did not add one. It would also gain little: the heir's loss leaves just what a signer's loss does, and repair mends both.

**Test.** `repair::retiring::known_bug_k30_a_block_has_three_copies_while_its_signers_are_unharmed`. The simulator's P1 check keeps its excuse.
