# B230: guards with remains closed the repair reserve of a full network

**Found by** the third repair tester, a model. In a full network whose guards kept a few remains, one lost holder left 199 of 984 blocks at two copies, with a fifth of every disk free. B221's fix caused it.

**Cause.** A guard stopped saying "draining" only if every block that was left had been refused. A block whose candidates are full is never sent, and so never refused. Holders keep third copies out of their reserve during a drain.

**Fix.** A guard also counts the blocks that the holders have no room for. As before, the holders must have too little of every stripe that is left, so a real drain that waits for room still counts as one. So does one whose holders are silent (B221).

**Cost.** None known. While a candidate of such a block is silent and still on the roster, the guard can say "draining".

**Test.** `repair::upgrade::a_guards_remains_do_not_close_the_reserve_of_a_full_network`, which fails without the fix.
