# B451: a lying and a dawdling courier stop a publish (open)

**Found by** the simulator, on seed 71001562, one of 10,000. While one courier cheated publishers for 91 s and another dawdled for 108 s, a publish gave up after 121 s with "no randomizers". The next one worked in 2 s.

**Wrong guess.** The wait for another courier that [K60](k60-made-up-offers.md) added was suspected, but the seed takes the same course without it.

**Cause.** Not traced. It looks like [K14](k52-what-stays-open.md) for publishes. Nothing is lost. No fix was tried.

**Test.** That seed now takes another course. `two_liars::b451_…` sets both faults by hand, on the couriers of a `desk` client's first two paths. It passes on eight seeds, in 6 to 25 s, so the failure has not been seen again.
