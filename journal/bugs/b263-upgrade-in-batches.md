# B263: an upgrade in two batches stopped every feed

Found by the feeds tester, a model. It came with [the hand-over](../keepers.md).

**How it showed.** Five of nine holders were upgraded, and one of those died. The other four were upgraded together. Every post failed until the dead one returned.

**Cause.** The five had named all nine as keepers. The four counted as whole while they ran 0.4, but not after the restart, and could not get a history without catching up.

**Fix.** They keep their standing, through the history that they [inherit](b262-upgraded-disks-outvoted.md). That takes a notice on the disk, so it does not help a network that has no feed yet ([B266](b266-first-feed-waits.md)).

**Test.** `half_of_the_holders_are_upgraded_together_while_another_is_down`.
