# B140: holders that were made guards erased saved files

**Found by** the repair tester, a model. Eight holders joined, and the eight founders were made guards before their blocks had moved. After 35 s no disk had any of the 216 saved blocks.

**Cause.** A holder took a guard's copy only if other holders knew its stripe, and nobody asked the other guards. The guard then took "no holder has the stripe" for "it was never saved", and emptied its store.
[B2](b02-retire-without-proof.md) had left that in on the belief that keeping such a block could save no file, which was wrong.

**Fix.**

- A guard removes a block only when three holders have proved it. If the holders take no more, it removes the proved ones, keeps the rest, and offers them ever more rarely, down to once a day.
- A holder that would turn a guard's block down asks the other guards that still have blocks (`StillHas`). Their word counts like any other operator's. Only a drain leads to the question, and a guard with no blocks is told of none.
- The guard says "no room" only if a holder did.

**Cost.** A guard cannot tell the remains of an unfinished upload from the last copies of a file. So it keeps them, and its store keeps its space. Two operators who store without a pass (K42) may now be guards.

**Tests.** Simulator, in `repair::upgrade`: `holders_that_are_all_made_guards_before_their_blocks_have_moved_lose_none` and `a_guard_keeps_only_the_blocks_that_no_holder_takes`.

**Turned down.** Erasing once all guards too have answered that they lack the stripe. A revoked server or a backup may still have it (R5).
