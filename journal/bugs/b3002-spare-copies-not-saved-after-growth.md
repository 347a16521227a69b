# B3002: after a growth the founders died, and spare copies were not used

**Found by** a model tester, on real processes. Twelve servers grew to 81, and the first eight holders died. Running servers had 22 of each stripe's 24 columns as spare copies, and every file "could not be found".

**Cause.** Where placement wants a block was taken for where it is, in three places. Keepers restored a copy only if its holders on today's ring were gone. Couriers searched on the same condition. And the search for lost columns covered only where the dead were rightful holders today.

**Fix** (`server/src/orphans.rs`, `repair/jobs/keepers.rs`).

- All three judge a loss on the ring, on the settled ring, and on the ring of the settled holders and the lost ones.
- While the fleet grows, a read also asks the holders on the settled ring. A courier counts one that is silent as gone, so it searches before the stewards have dropped anyone.
- A restored block has its next column checked. That finds the columns that had no spare copy.
- A holder that finds over eight columns gone asks the keepers, and saves what they have. That covers holders that lose their disks and stay on the roster, which no keeper can see.

**Why a third ring.** The design had two. After two admissions, blocks can lie by the ring between them, which is neither. The roster keeps no order of admission, and need not: three lost holders that were first on any ring in between are first, or behind other lost ones, once the running newcomers are left out. The same ring covers a block that is half moved.

| Option | Why not |
|---|---|
| Keepers ask where each of their blocks lies | The question shows the keeper (C5) |
| A call that tells keepers to restore a stripe | It needs its own limits and a new call. The couriers' search has both |
| Each finder asks the keepers at once | Up to 20 find one stripe, and a search can call every holder. One asks after a grace period, and the rest after three |

**Cost.** The third ring errs on the safe side. By calculation, a tenth lost during a fivefold growth makes keepers check 4.5% of their copies, not 0.1%, and each check shows a keeper and passes the copy on.
Anyone can plant a lone column to cause a search, so a fleet starts two a second at most, after a burst of eight for each holder. What a search brings is charged to the finder's own operator.

**Tests.** `repair::orphans::b3002_…` (two), and the `LostFounders` seeds from 10,000,000,000. All three failed on 0.7: seed 10,000,000,001 broke P3 and P4. `orphans::tests::b3002_…` fails without the third ring.
