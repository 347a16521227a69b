# B1701: last copies were refused beside ample room

**Found by** a model tester.

**How it showed.** Three large holders of 33 servers died. Repair stopped with 149 of 3,744 blocks at one copy, while the other large ones each had over 1,200 free slots.

**Cause.** The budget for last copies went by the room for publishes. Since B1002 that is only the part of a disk within the ring's bound, and B1580's fix lowers the bound just after such a loss.

**Fix.** The budget goes by the whole disk, as in 0.6.

**Cost.** Invented blocks can use that part too, within their operator's budget.

**Tests.** `beyond_the_bound::b1701_last_copies_may_use_it_too`.
Without the fix, 3 of its 471 blocks stay alone.
