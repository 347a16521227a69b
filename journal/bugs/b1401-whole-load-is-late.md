# B1401: a load whose parcels are refused goes up 5 s late (open)

**Found by** restoring a test's limit, which had gone from 160 s to 200 after a failing run.

**How it showed.** With couriers that refuse or lose every parcel, the publish takes 165 s. The load is stored once, and nothing is lost.

**Cause.** The whole load takes 60 s of one circuit, and starts only on one that has over 75 s left. The publish gives its parcels up after 20 to 70 s. By then the long-lived circuit, which lasts 90 to 126 s, has less. So the time is that circuit's life and a minute, and 160 s was a lucky draw. A publish may not change when circuits end (R7).

**What failed.** Giving up after two couriers' refusals, in place of twelve. That is 17 s sooner, but it then waits for the same circuit: 165 and 163 s on two seeds, where they had taken 165 and 150.

**Test.** `known_bug_b1401_it_does_so_within_160_seconds`. A change to links later let its one seed pass by luck, with the cause untouched. It now wants that seed and seven more to pass, and the next takes 161 s. The test beside it keeps 200 s, so that a worse result shows.
