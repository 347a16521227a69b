# B2007: "full" while part of a house has room (narrowed)

**Found by** a model tester, on real processes. Four of 17 publishes heard a false "full".

**Cause.** `stripes_within_reach` called a house full once one block in 1,000 would find all its ten candidates there full. That limit is older than the rule that four blocks of a stripe may go further.
Why only some of the tester's publishes failed is not traced.

**Fix.** The limit is one block in 50, at which one stripe in 10,000 has five such blocks. A house is then full at 16 servers of 20, where it was 13, and at 34 of 48, where it was 27.
With 15 of 20 middles full, 24 of 24 publishes were saved and read back in the simulator. Every block had exactly three copies, and one took a slot of the reserve.

**Cost.** Blocks go further only among servers on 0.7. While such a fleet is being upgraded, a publish can pay and then hear "full".

**Left.** Past the limit a small file would still fit nearly always. But at 16 of 20 one stripe in 300 finds no place after it is paid for, so a file of 100 MB would fail about half the time.

**Tests.** `repair::uneven::b2007_…` was the expected failure, and `known_bug_b2007_…` now has 16 of 20. In the unit test of `room.rs`, 15 of 20 and 30 of 48 must now have room, and 16 and 34 none.
