# B3262: a restored block can keep one copy (open)

**Found by** a model tester, on real processes, in [the first outside check](../outside-check-0.8-first.md). It has no test yet.

After a growth and the death of the founders, one block stayed short in 3 of 4 runs. In the two that were inspected it had one copy, and no holder reported anything unsettled. They healed after 197 and about 300 s, presumably by the sweep, which takes hours in a large fleet. So P4 is at risk.

**To try.** Have repair check the segment when a block is restored (`Event::Restored`).
