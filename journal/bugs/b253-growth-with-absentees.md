# B253: growth stops posts if more newcomers are off than there were holders

**Found by** a tester of the latest fixes, a model. B251's fix caused it. Eight holders grew to 28, of which nine were never switched on, and every post failed. So did six servers that grew to 50 with five off.

**Cause.** In `notices/catch_up.rs`, a newcomer waits until as many servers have had something to compare as there are unheard holders. Other newcomers count only once they have caught up, so all wait for each other.

**Not fixed.** Servers that have never run can know nothing, and should not be waited for. B251's fix stays, since that bug lost posts and this one loses nothing.

**No test.** Two tries in the simulator, with a lookup and a vote made by hand, did not show it, so the cause above is by reading. Only the tester's script does.

## Fixed

Newcomers now wait for half of the last [keepers](../keepers.md), who are the eight founders. Servers that have never run are not among those.

**Test.** `feeds::outages::growth_stops_no_feed_although_more_newcomers_are_off_than_there_were_holders`.
