# B1041: a cut-off follower stopped saying `unconfirmed`

**Found by** a model tester, on real processes.

**How it showed.** The warning ended after five minutes, with the line still dead.

**Cause.** A late index counted only while it was fresh enough to give a verdict.

**Fix.** A late index always counts.

**Test.** `feeds::hiding::a_feed_whose_news_waits_for_a_narrow_link_…`.
