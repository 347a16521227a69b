# B5064: on the line that the guide names, a hold is given up as it begins (open)

**Found by** a model tester, on real processes. The line had 3 and 1.2 Mbit/s.

**Cause, from reading.** Two warm links open beside `field`, and take what the line had to spare.

**To try.** As for [B5063](b5063-a-visit-starves-the-lane.md). No fix has been tried.

**Test.** None.
