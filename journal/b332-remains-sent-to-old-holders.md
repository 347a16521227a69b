# B332: remains are sent to holders of version 0.4 without end (open)

**Found by** the fifth repair tester, a model.

**How it showed.** With the couriers on 0.4, upgraded middles that had restarted sent the remains of a cancelled publish again and again. It does not happen when all are upgraded.

**Cause.** A sender withholds a block only if its own admission test turns it down. That test passes on another middle's word. Version 0.4 needs a word from the other house, so it fetches the block and rejects it.

**Not tried,** for lack of time. The sender could withhold a block from the one receiver that keeps fetching it. That must not keep a wanted copy back from a receiver whose writes failed for a while.

**Test.** `repair::rogues::known_bug_b332_a_block_that_a_receiver_fetches_and_never_keeps_is_not_sent_for_ever`. Stand-ins play the old couriers.
