# B2060: two couriers assembled the same stripe

**Found by** `parcels_outlast_a_restart_of_every_middle_in_turn`, when the random stream moved. It failed on 4 seeds of 36, and on none of them on c96b95fa, which has the same hand-over.

**Cause, from two traces.** No parcel was lost. The request to assemble left 2 to 4 s before its tail ended, and the hand-over asked the next courier too. Both wrote the stripe.

**Fix.** On a slow lane a short store waits for the next tail, if this one is sure to end before the answer.

**Cost.** Such a store waits about 6 s at most on `pocket`, and 2.5 s on `reader` (calculated).

**Wrong guess.** The depots' new count of bytes.

**Tests.** That one, unchanged, which now passes on all four seeds, and `dispatch::tests::b2060_…`.
