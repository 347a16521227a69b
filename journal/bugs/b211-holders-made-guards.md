# B211: holders that were made guards took feeds and spent tokens with them

**Found by** an operators' tester, a model. One decision admitted eight new holders and made guards of the eight founders. Feeds began again at 1, and spent tokens paid again.

**Cause.** The newcomers asked only holders, who were all new, and took the network for a new one. A handover of seats also took a guard for a revoked server, which need not be heard.

**Fix.** Before it believes that there is nothing to know, a holder asks the guards too, and must hear from half of them. For feeds that is when under three holders have anything to compare.
For tokens it is when nobody names a group's last seats. A last seat that is now a guard counts like any other.

**Turned down.** Having guards push their notices, as they do blocks: the newcomers could confirm a post before the push came.

**Cost.** In a new network each of the first holders calls up to 48 guards once. None of these calls follows a read or a post (R10).
Guards of 0.4 refuse the call about feeds, which is believed after a minute, so upgrade holders before making guards of them all.

**What is left.** Making holders again of all such guards in one decision, with no restart, brings back what they knew before.

**Tests.** `feeds::outages::a_feed_outlasts_making_guards_of_all_its_holders_at_once` and `passes::seats::a_token_stays_spent_when_all_holders_are_made_guards_at_once`.

## Guards that are made holders again

A holder that finds itself a guard marks its [history](../keepers.md) and no longer counts as caught up. Marked histories do not spare the search among the guards, which finds the later keepers.

**Test.** `feeds::outages::guards_that_are_made_holders_again_learn_what_was_posted_meanwhile`.
