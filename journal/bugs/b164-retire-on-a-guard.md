# B164: `server retire` on a draining guard said that nobody takes its blocks

**Found by** the second servers tester, a model. The drain was going well, and ended a minute later.

**Cause.** Retiring used a holder's test on a guard. That calls blocks stranded if the store does not shrink and other holders do not show their stripes.
But a guard's store shrinks only at the end, and holders answer none of its calls but `Drain` (R10), so they all seemed silent.

**Fix.** On a guard the drain gives the count: the blocks that holders were sent and did not keep, while no candidate is busy, silent or full. The command also reports the drain's progress in place of the store's size.

**Cost.** None. **Test.** `repair::upgrade::a_retiring_guard_calls_only_those_blocks_stranded_that_the_holders_refuse`. Before the fix it counted 124, and should count none and then one.
