# B2200: after a large growth, a tenth destroyed files, and `steward status` passed

**Found by** a model tester, on real processes.

**How it showed.** A nearly full fleet of 12 grew to 60. Status passed, six of the first eight holders were killed, and 4 of 4 files were lost.

**Cause.** The check for B1002 went by the ring points that are listed, and not by where blocks lie. It asked only the large holders, and took a copy on any other for safe.

**Fix.** Size has left the rule. A holder counts what it has out of place on under two rightful holders. Status asks holders of every size, and fails if a tenth of them has much of that.

**Left.** The files are still at risk until they have moved. Six holders were half of the fleet that stored them, and admitting others cannot move a block at once. So that part has no fix, short of refusing volunteers who would end the risk sooner.

**Cost.** Status asks up to 128 holders, where it asked 64. It can miss founders that are under a fiftieth of a fleet of thousands.

**Tests.** `repair::uneven::b2200_…` and `safety::tests::b2200_b2220_…`.
