# B1401: a load whose parcels are refused goes up 5 s late (open)

**Found by** restoring a test's limit, which had gone from 160 s to 200 after a failing run.

**How it showed.** With couriers that refuse or lose every parcel, the publish takes 165 s. The load is stored once, and nothing is lost.

**Cause.** Not traced, and no fix was tried.

**Test.** `known_bug_b1401_it_does_so_within_160_seconds`. The test beside it keeps 200 s, so that a worse result shows.
