# B266: after an upgrade, the first feed waits for three dead founders

Found by the feeds tester, a model. It came with [the hand-over](../keepers.md). **Open.** No fix was built.

**How it shows.** A network of 0.4 has no feed, and its three eldest servers are dead. The rest are upgraded together. The first post fails until one of the three returns or is revoked.

**Cause.** An empty `notices` of 0.4 is noise, like a new, wiped or damaged one. So all holders look like newcomers, and the three like the holders that kept feeds before them.

**Why it is still so.** Blocks on the disk could vouch for a holder, if every new `notices` were marked when it is made. But a damaged file would then pass for a whole one, which risks a lost post to spare a wait.

**Test.** `known_bug_b266_…` in `feeds::outages::hand_overs`.
