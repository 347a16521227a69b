# B232: a stream of small fetches starved a larger one

**Found by** the third repair tester, a model. Beside 24 shells that fetched memos, a file of 150 KB neither came nor failed. B160's fix caused it.

**Cause.** Smaller fetches always went first, however long another had waited.

**Fix.** A fetch goes first once it has been passed over for one turn for each waiting flow, and 16 more.

**Cost.** In a client that is busy with small fetches, those share the lane with the large ones again.

**Test.** `transfer::slow_lanes::a_stream_of_small_fetches_does_not_starve_a_larger_one`, which fails without the fix. B160's test is unchanged.
