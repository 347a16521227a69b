# B2541: the usher's cushion took a megabyte past 2.3 s

**Found by** a model that reviewed changed tests. [B800's fix](b800-lost-packets-mark-a-visit.md) had raised a test's limit from 2.3 to 2.75 s.

**Cause.** The usher keeps cells for 225 ms, in each of two round trips. Six seeds take 2.25 to 2.40 s at 80 ms.

**Why it stayed.** A cushion of 150 ms met the limit, but covers only the shortest links. Privacy comes first.

**Fix.** [The middle ticks](../the-middle-ticks-down.md), and the cushion is gone.

**Test.** `visits::waits::b2541_…` has the old limit. It uses six seeds, since the first alone passes or fails by a few milliseconds.
