# B591 and B823: old proofs, and a store that has grown

## B591, fixed

A holder drops a surplus copy once three others have proved theirs. It checked the proofs' age, and then queued the removal behind its other jobs and its disk, for any time.
In a test the disk hung for 7 s while the three were killed, and the copy still went. The removal now does nothing if it starts over 5 s after the last answer, and the next survey asks again.

No check can close the gap wholly. Three holders that fail inside it leave what they would leave a moment later: a block with no copy, which is decoded from its stripe.
The [scenario](../scenarios-that-post.md) that showed B591 was never traced, and may have met that last gap.

## B823, left open

A growth leaves every block in its slot, so the store's key shows that those in the new part came later.
To remove the cause, each old block must move with the new part's share as its chance. Doubling a full store of 400 GB would move 5.5 million blocks, with a read, a write and a read back each.
By calculation that is about half an hour on an SSD and over a day on a spinning disk. The server is stopped meanwhile, and is dropped after five minutes.
Moving them while it runs needs a mark of progress that outlasts a restart. That is a new stored format, and shows the growth until it ends.

**An attempt.** `resize` moved each block with that chance, by the code that a shrink uses. Doubling a store of 6,000 blocks then took 672 ms on an SSD, where it takes 3.
For 400 GB that is 23 minutes with the server stopped, so each growth would be repaired as a loss. It was not kept.

**Test.** `resize::known_bug_b823_a_growth_spreads_the_old_blocks_over_the_new_part`.
