# B221: an upgrade from 0.2 filled the holders' repair reserve

**Found by** the second operators tester, a model. With too little room and the guards upgraded first, every holder went to 100%, and one loss then left blocks with one copy. B2's fix caused it.

**Cause.** A guard whose holders were all silent, as those on 0.2 are to it, said that it was not draining. A holder asks only until it first hears that, and then lets third copies into its reserve.

**Fix.** A guard says so only once holders have been sent every block that is left, and have refused it. A holder that is passed over for a day's silence no longer counts as refusing.

**Cost.** While most guards wait for silent holders, third copies stay out of the reserve, as during any drain.

**Test.** `repair::upgrade::holders_that_start_after_the_guards_keep_their_reserve`. The day's silence has none.

**The same tester's lead** was real too: a block that failed a read between two passes was unlisted, and went when the store was emptied. A guard now keeps its store, with an alarm, while any slot cannot be read.
Test: `a_guard_does_not_erase_a_block_that_it_failed_to_read`.
