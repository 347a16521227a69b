# B348: small holders forget feeds once the large ones have retired (open)

**Found by** the core's tester, a model, on real processes.

**How it shows.** Twenty holders of 7 MiB join eight that keep 338 feeds. The eight retire, and the twenty restart together. Each is left with 199 feeds.

**Cause.** Notices that do not fit on the disk stay in memory, and `server retire` looks only at blocks.

**Why it is still so.** No fix was built. Withholding such a holder's history would not save the notices, since the retired holders are revoked. `retire` must wait until most other holders have its notices on disk, which takes a new call.

**Test.** `known_bug_b348_…` in `feeds::outages::hand_overs`.
