# B156: a fetch on `desk` arrived backwards

**Found by** the end-to-end test `resume::a_killed_fetch_mends_its_file_after_the_client_restarts`, which failed in 9 runs of 11. The fix of [B93](b93-paused-downloads.md) caused it. A player would have waited a whole window for its first byte.

**Wrong guess.** The first failure came on a loaded machine, and looked like a slow `client stop`. Watching the pieces arrive showed 48, 47, 46 and so on, where 0.4 had 0, 1, 2.

**Cause.** Each batch now took two semaphores, so a window of 64 used up the 128 steps that tokio gives a task at a time. The reads that followed were put off, and woken last first.
The simulator cannot show it, because it runs with no such budget.

**Fix.** Taking memory spends none of the budget. The order on `desk` is that of 0.4 again. Faster lanes, whose windows were always over the budget, were not measured.
