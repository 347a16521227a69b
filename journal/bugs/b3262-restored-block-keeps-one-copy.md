# B3262: a restored block could keep one copy

**Found by** a model tester, on real processes, in [the first outside check](../outside-check-0.8-first.md).

After a growth and the death of the founders, one block stayed short in 3 of 4 runs. In the two that were inspected it had one copy, and no holder reported anything unsettled. They healed after 197 and about 300 s, presumably by the sweep, which takes hours in a large fleet. So P4 is at risk.

**Cause.** A rightful holder surveys only one new copy in 16. A keeper is never a rightful holder when it is drawn, but the loss of the founders can make it one. If no other keeper has the block, nobody looks at it again.

**Fix.** A restored block's segment is surveyed at once.

**Test.** `repair::orphans::b3262_…` left 6 of 96 blocks short before. A plain growth and loss did not show it on three seeds of 720 blocks, since other keepers restore the block too. So the test leaves such blocks one keeper.
