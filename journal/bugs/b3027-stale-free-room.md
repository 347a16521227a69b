# B3027: `steward status` showed 590 MiB free when about 160 were

**Found by** a model tester, on real processes.

**Cause.** A holder repeated its answer for twelve grace periods, so that a steward cannot see readers arrive. That covered the disk too, although stewards and guards already get its fill fresh, for repair.

**Fix.** Only the lanes' figure is kept for an hour. The disk's is fresh, and rounded to the same whole percent of the slots as repair's, so it shows no more. The steward adds up every grace period, and status says how long ago that was.

**Left.** Holders on 0.7 still give an old figure, which the age does not show.

**Test.** `founding::years::b3027_…`, which fails if holders repeat their answer.
