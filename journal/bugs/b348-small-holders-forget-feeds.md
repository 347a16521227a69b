# B348: small holders forget feeds once the large ones have retired (open)

**Found by** the core's tester, a model, on real processes.

**How it shows.** Twenty holders of 7 MiB join eight that keep 338 feeds. The eight retire, and the twenty restart together. Each is left with 199 feeds.

**Cause.** Notices that do not fit on the disk stay in memory, and `server retire` looks only at blocks.

**Why it is still so.** Withholding such a holder's history would not save the notices, since the retired holders are revoked. `retire` must wait until most other holders have its notices on disk, which takes a new call.

**What was tried.** A prototype of about 30 lines in `farewell.rs`. Once its blocks are handed over, a retiring holder asks every holder whether it has notices
that are only in memory. It does not count as retired while more than one, and most of the staying holders that answer, say yes. Silent holders and those of 0.4
are not counted.

It did not land. Time ran out before its tests had compiled, so neither they nor the tester's script were run. By reading, it also falls short:

- `server retire` would wait without saying why.
- A newcomer that has not caught up has nothing unwritten, so it counts as having room.
- If the small holders are silent just then, "safe to switch off" is said as before.
- Two liars can hold up a retirement where only three staying holders answer.

**Test.** `known_bug_b348_…` in `feeds::outages::hand_overs`.
