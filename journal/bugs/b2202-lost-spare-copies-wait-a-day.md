# B2202: spare copies that go with their keepers wait for the daily pass (open)

**Found by** a model tester, on real processes. After three repaired losses of six holders among 75 servers, 18 of 408 blocks had no spare copy.

**Cause.** Neither a change of the roster nor a repaired copy makes a holder give anything.

**Fix.** None has been tried. A whole pass at each loss would never end at full size, so it should offer only the blocks whose keeper has left, and those that repair has brought.

**Test.** `raids::aimed::known_bug_b2202_…`.
