# B1049: a follower that could not read a page showed no sign of it

**Found by** a model tester, on real processes.

**How it showed.** A correction was missing, and the feed was neither `checking` nor `unconfirmed`.

**Cause.** Only recent pages that had not failed yet counted as awaited.

**Fix.** A feed is `checking` while any page is unread, and `incomplete` once one has failed. `stories` and the page say so. The page also redraws its warnings over all stories when they change, which it did only for forks.

**Test.** `feeds::repeats::a_lost_page_stops_posts_…`, and `feeds::desks` by its rule `Hidden`.
