# B108: a holder that was made a guard kept all its blocks

**Found by** the upgrade tester, a model. `server status` said "0 to go", and the guard held every block (R10).

**Cause.** The drain was written for the upgrade from 0.2. It ran once, and only if the store had blocks when the server started.

**Fix.** It runs whenever the server becomes a guard and has blocks.

**Cost.** None. **Test.** Simulator: `repair::upgrade::a_holder_that_started_empty_hands_its_blocks_over_each_time_it_is_made_a_guard`.
