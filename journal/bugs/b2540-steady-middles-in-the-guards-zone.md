# B2540: steady middles, and so a visit's fallbacks, ignored the guard's zone

**Found by** a model tester of [B2201's fix](b2201-middle-in-the-guards-zone.md), by reading. On 45 real servers in three zones, 4 of 20 running middles were in their guard's zone.

**Cause.** `paths` avoided that zone only for couriers. A visit whose own middles have failed takes the steady ones, so one provider could again see both sides of the usher (USH2).

**Fix.** Middles of the guard's zone come last, under the same rule as couriers. The same run then had 0 of 20. No operator is in two houses, so only zones matter.
If the first five share a zone, the sixth is from outside it, even if that is the guard's. Otherwise, with two zones, the loss of one would leave no path at all.

**Cost.** On a network with zones, the upgrade changes the day's paths once.

**Test.** `detours::b2540_…`, with two, three and six zones. It fails on each without the fix.
