# B1002: where disks differed much, losing the largest tenth destroyed files

**Found by** the storage tester, a model. Three servers of 30 had 32 times the others' disks. Killing them destroyed 6 of 6 files that `check` had called healthy.

**Cause.** Ring points followed the disk alone, so those three had 85% of the ring. Every seeded scenario had equal disks.

**Fix.** Points have a bound that follows the fleet. [The decision](../largest-tenth.md) has the options, their numbers, the upgrade and the cost.

**Tests.** `repair::uneven`, `placement::tests::no_tenth_of_3000_uneven_servers_has_every_copy_of_many_blocks`, and the story `Lopsided`.
