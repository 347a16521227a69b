# B1004: with no route between two holders, the same blocks were sent without end

**Found by** the storage tester, a model. A retirement sent 1,595 copies for 351 blocks in five minutes, and did not end.

**Cause.** The source passed over the holder that it could not reach, and gave the block to a fallback. That one reached all three better placed holders, and removed its copy before the source had looked again.

**Fix.** A surplus copy stays while a retiring server still has the block. A source that stays gives no such sign, so a copy that was removed at once and comes again is kept for a day (`repair/returns.rs`).
Keeping it the first time was rejected by reasoning: a holder that returns in the middle of a repair causes the same, and would leave fourth copies everywhere.

**Cost.** Such blocks are still sent twice, once to the holder and once to the fallback. The test's first limit of 1.1 copies for each block overlooked that, and it sent 53 for 41.

**Test.** `retiring::with_no_route_between_two_holders_no_block_is_sent_again_and_again`.
