# B62: a post cost more than it said, or paid for room twice

**Found by** the feeds and history testers, both models.

**How it showed.** Behind another machine's `--copies 2`, a post paid for its page and then needed more room. An interrupted post paid for its room again after one holder died.

**Cause.** The plan came from the notice that was seen before waiting in line. A voucher has exactly a quorum of signatures, and its token was erased as soon as it came.

**Fix.** With its turn, a post is planned again, and is refused before its page if it has become dearer. A voucher's token stays until the post is confirmed, and gets a new voucher for nothing.

**Cost.** A poster with an allowance may have to post again. Until an interrupted post is finished, its home's token lets someone who seizes it ask the witnesses whether it paid for a given feed. A poster that loses its turn through a fault still pays for a second page (K41).

Since [B1840](b1840-post-fails-behind-copies.md) it says the difference and goes on, and is refused only if the allowance lacks that.

**Test.** `setbacks::it_is_refused_before_it_pays_for_a_page_…` and `setbacks::a_feeds_room_is_paid_for_once_although_a_witness_…`. The second first passed without the fix, because the voucher had been used before the post was stopped.
