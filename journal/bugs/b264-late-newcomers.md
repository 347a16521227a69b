# B264: newcomers that were switched on late could never catch up

Found by the feeds tester, a model. It came with [the hand-over](../keepers.md).

**How it showed.** Ten holders were admitted beside twelve, while they were off. Two founders died, and the ten were switched on. Every post failed.

**Cause.** The twelve were a majority, so they named all 22 as keepers. Eleven with a history were then needed, and only ten were left.

**Fix.** The last keepers stay until the newcomers with a history make up half of the growth. With k keepers, n holders and j such newcomers, a post is on over n/2 - j of the keepers. While 2j < n - k, that is over half of them, so they can still hand over.
The same bound says when they have more to spare than the new keepers would. A holder that waits looks again as soon as the roster changes.

**Not chosen.** Naming only those that have caught up: holders would name different sets under one revision. Not counting keepers without a history: a wiped one looks the same.

**Cost.** None in calls, but for a few to each newcomer that appears.

**Test.** `newcomers_that_are_switched_on_late_catch_up_although_two_founders_have_failed`.
