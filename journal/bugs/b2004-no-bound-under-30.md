# B2004: no bound on ring points under 30 present servers

**Found by** a model tester, on real processes. With 26 servers listed of 32 running, three deaths destroyed 4 of 4 files.

**Cause.** The tenth was that of the present servers, rounded down. Two servers can have every copy of nothing, so under 30 no bound was set. B1700's fix, which dropped retired holders, brought fleets there.
Two more holes lay beside it. A holder counted until its retirement ended, while its blocks gathered on the other large ones. And where the bound could go no lower, the exposure of the present servers was thrown away.

**Fix.** One invariant replaces the cases. Take a tenth of all admitted servers, rounded up. So many of the holders that take blocks have every copy of at most one block in 40, or `steward status` fails.
A holder now tells the stewards as soon as it retires, and their lists carry that in a form that 0.6 ignores. B1700's drop is deleted. The ring with no bound still gives the fallbacks, so an upgrade works as for [B1002](b1002-largest-tenth.md).

**Cost.** Uneven fleets of 21 to 29 servers lose room. So does a bounded fleet after the loss of a zone, by about a third more for disks of 11 to 500 GB by calculation, until the dead return or are revoked. A fleet whose tenth is over two fifths of its open holders takes no publish.

**What failed.** The property test found a fleet of 30 whose tenth had 47 blocks in 1,000, where the formula said 23. The formula took a block's first two holders for average ones, which is wrong if the houses' largest differ. It now averages by house.
The rest is the luck of a ring with 128 points a holder, which the test's first limit of 45 had left out. It is now 50.
Limiting the room by the tenth rounded up told 21 servers with five open holders "full", and B840's test failed. The room goes by the tenth rounded down.

**Turned down,** by reasoning. A tenth of at least three for every fleet: six servers would have no room at all.

**Left.** Without a majority of stewards on 0.7, nobody hears of a retirement. If the small holders have no room for a large one's blocks, those still go to the other large ones, and `steward status` fails.

**Tests.** `repair::uneven::b2004_…`, for dead, retired and retiring holders. All three failed before. `tenth::tests::b2004_…` places blocks on 360 seeded fleets of 6 to 293 servers.
