# B3013, B3221: tabs passed the day's ration, and a fast lane was resumed unasked

**Found by** a model tester of the site. B3221 is from reading the code.

**How it showed.** Seven tabs took 1,475 MB in six minutes, of a promised 1,240 a day. A lane that was chosen once took 284 MB in the next visit's first 30 s.

**Cause.** Tabs added their costs to one record, but each read it only at its start, and it did not show what running visits would yet cost. A visit from before midnight also wrote its day over the new one's count (B3221).

**Fix.** Before every visit, a client asks its platform to book it. A tab reads the stored cost again, and counts each running visit as a whole one, by [the browser's locks](../what-tabs-share.md). A stored lane above `reader` brings the first question back, with that lane and its cost as a third answer.

**Cost.** A running visit's spent part counts twice, so a visit that would just fit can be refused. One press at each load on a fast lane.

**Limits.** Each tab still pays for its own steady lane. Where nothing is kept, only visits that run at the same time are counted. The page says both.

**Tests.** `tabs_share_the_days_ration`, `a_faster_lane_is_not_resumed_unasked`, and `a_visit_from_before_midnight_does_not_renew_the_ration_of_other_tabs`.
