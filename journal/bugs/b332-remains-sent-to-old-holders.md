# B332: remains were sent to holders of version 0.4 without end

**Found by** the fifth repair tester, a model.

**How it showed.** With the couriers on 0.4, upgraded middles that had restarted sent the remains of a cancelled publish again and again. It did not happen when all were upgraded.

**Cause.** A sender withheld a block only if its own admission test turned it down. That test passes on another middle's word. Version 0.4 needs a word from the other house, so it fetched the block and rejected it.

**Fix.** A block that has been sent four times and passes this version's test is also put to 0.4's. If it fails that, it is left out of offers to holders on 0.4, and to those only.
The test is repeated at least every ten minutes. It is forgotten when a peer reports a lost disk, because 0.4 is then less strict.

**Turned down.** Withholding it from everyone would keep a saved stripe that is left in one house from upgraded holders too. Withholding it from whoever keeps fetching it would starve a receiver whose writes failed for a while.

**Cost.** A few more questions about each such block, and one call to learn a receiver's version.

**Test.** `repair::rogues::a_block_that_a_receiver_fetches_and_never_keeps_is_not_sent_for_ever`, which was the expected failure. Stand-ins play the old couriers.
