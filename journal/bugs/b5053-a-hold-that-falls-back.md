# B5053: a hold that fell back failed the publish under way

**Found by** a model tester, on real processes. The publish stood still, and failed with "the network is busy".

**Cause.** A hold's beginning gave up the load's parcels. The load was kept for shipping again only if the lane had been fast from the first, so the whole stripe waited for a slow circuit that could carry it.

**Fix.** Shipping says why it gave no parcels. Every upload keeps its load, and starts again from its parcels, or ships them anew, whenever a fast lane ends. That replaces B3981's special case.

**Cost.** On a slow lane each of up to three stripes keeps 512 KiB more in memory.

**Test.** `visits::holds::b5053_…`.
