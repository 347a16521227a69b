# B265: feeds wait when half of the holders retire at once and another is down

Found by the feeds tester, a model. It came with [the hand-over](../keepers.md). **Open.** No fix was built.

**How it shows.** Eight holders join eight, and one of the newcomers dies. The first eight retire, are switched off together, and are revoked. Posts fail until the dead one returns or is revoked.

**Cause.** Seven of 16 keepers are left. A retired holder votes until it is switched off, so a post may be on the eight and the dead one alone.

**Why it is still so.** Leaving the revoked out of the count could lose that post. A retired holder would have to stop voting and then hand over its notices, but feeds would then stop while half of the holders are retired and still running.

**Test.** `known_bug_b265_…` in `feeds::outages::hand_overs`.

Its test first waited for a size of the roster that it only passed through, and failed once revocations came together. It now revokes by hand, and waits until only running servers are listed.
