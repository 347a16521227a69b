# B451: a lying and a dawdling courier stopped a publish

**Found by** the simulator, on seed 71001562.

**How it showed.** A publish gave up after 121 s with "no randomizers". With both faults set by hand, 1 run of 144 did the same.

**Cause.** The liar was rightly replaced, but the publish went on through eight names of its last offer. The dawdler made each take up to 15 s to fail. The minute without progress was then over, and the new courier had never been asked.

**Fix.** An offer is dropped at its first failure after its courier's circuit has ended. That asks for a new offer, and never repeats a stripe (R2).

**Wrong guesses.** The wait that [K60](k60-made-up-offers.md) added. And that the liar came back as an outside courier: passing it over changed nothing.

**Left.** Two bad couriers can still make a publish pass 60 s, which is K14.

**Tests.** `two_liars::b451_made_up_names_…` is that run. Two tests with a liar that always lies passed without the fix, and were dropped.
