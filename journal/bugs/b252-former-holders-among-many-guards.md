# B252: former holders were overlooked among many guards

**Found by** a tester of the feeds' fixes, a model. All eight holders were made guards, beside 16 others, and were paused for some seconds just then. A feed began again at 1, and spent tokens paid again.

**Cause.** B211's fix was content with any half of the guards, and those that had always been guards knew of nothing.

**Fix.** Before it believes that there is nothing to know, a holder hears all but two of the present guards, or 48 of them for feeds. Every decision took at least three servers.

**Cost.** If three guards have just failed, a new network's first feeds, and groups of tokens that never had seats, wait until the stewards drop them.

**What is left.** By reading, former holders are still overlooked if they stay away until they are dropped, or are not among the guards that a large fleet asks. Waiting for silent guards too would let three dead ones hold up a new network for 30 days.

**Wrong guess.** A pause of 13 s did not show it in the simulator, so the tests stop the servers. The feed's test also passed at first because the stewards refuse orders in their first moment, which left it without its extra guards.

**Tests.** `feeds::outages::a_feed_outlasts_a_restart_of_its_former_holders_among_many_guards` and `passes::seats::a_token_stays_spent_through_a_restart_of_its_former_witnesses_among_many_guards`.

## Former holders that stay away

With [keepers](../keepers.md), a holder that finds no history also waits for the eldest servers, silent or not, if they could have been most of the holders. That is for feeds only.

**Test.** `feeds::outages::a_feed_outlasts_former_holders_that_stay_away_until_they_are_dropped`.
