# B251: newcomers stood in for the holders that had a post

**Found by** a tester of the feeds' fixes, a model. Three of eight holders missed entry 2, and came back as the other five failed. The stewards admitted four more, and the next post was confirmed as 2 again.

**Cause.** B210's fix has a holder hear half of the admitted holders. Empty newcomers counted towards that half.

**Fix.** It also waits until the servers that had something to compare are as many as the holders that it has not heard, or 24. A server that started empty has nothing to compare until it has caught up itself.

**Cost.** Admitting replacements no longer ends such an outage. The silent holders must return or be revoked.

**What is left.** A holder that knows of no feed at all does not wait, or one absent founder would hold up a new network. So the first feed of a network can still be overruled this way.
By reading, a newcomer that copies old notices and restarts before it has caught up counts as one that has something to compare.

**Tests.** `feeds::outages::newcomers_do_not_stand_in_for_the_holders_that_know_better`, and `known_bug_b251_…` beside it for the first feed.

## The rest

The count of servers with something to compare caused B253, and is replaced by [keepers](../keepers.md). A newcomer has no history until it has caught up, whatever it has copied, and a network without feeds has keepers too.

**Tests.** `feeds::outages::newcomers_do_not_stand_in_for_those_that_know_the_first_feed` and `newcomers_that_restart_still_do_not…`.
