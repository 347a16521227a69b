# B5002: real last copies were refused beside free room

**Found by** a model tester, on real processes. Twenty holders of four operators were 55% full. After seven were lost, 123 of 2,328 blocks stayed at one copy, with the disks 80% full.
Four outages that lost nothing had the same effect on the next loss of a tenth. The advised restart did not help.

**Cause.** Every last copy was charged to its source's operator, and a full holder took only 2.5% of its slots from each. That charge outlasted the outage, the copy and restarts.

**Fix.** [Free last copies](../free-last-copies.md) has the options.

- A last copy is free if other operators have 16 columns of its stripe. So a tenth's loss, or any outage of that size, is charged to nobody.
- If an operator's budget is used up all the same, its holder asks for such a block to be rebuilt. The receiver then checks the stripe, and copies the block.
- For an hour after losses that may have left one operator the last copies of an eighth of the ring, that operator may use the whole reserve.

**Cost.** A last copy takes 24 to about 100 more small questions. After so large a loss, an operator that is left alone can fill the reserve with invented blocks, within its budget of four disks (B551).

**Left.** A full holder can still refuse a real block if most of its stripe is with one operator, and the holder has seen no loss that explains it. That takes a loss of over half of the holders, all revoked before the holder started, or more than an hour ago. Both ends then raise an alarm.

**Tests.** `repair::last_copies::b5002_…` (four).
