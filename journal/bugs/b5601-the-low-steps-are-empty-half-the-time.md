# B5601: the low steps of a visit are empty for half of the time (open)

**Found by** working out why documents in a visit's last half minute are slow. It is from the timetable, and was not shown on real processes.

A guard can lower a visitor to `trot` or `walk`, and a courier sees a tail's lane. Every visit therefore ends on those steps, so that the lowered one has a crowd.
But all visits count from marks that are 20 s apart, and each step lasts 10 s. So all visitors who are at their end are on `trot` for one half of each mark, and on `walk` for the other.
[The change that shortened the steps](../flat-timetable.md#the-low-steps-share-the-last-20-s) took the crowd to be halved. For half of the time it is only those whom a slow line or a rush has lowered, who may be many or none.

| Option | Verdict |
|---|---|
| 20 s for each step | It mends this. The documents' p99 was 10.3 s with it, where the mark is 6 |
| Some tails of `jog` are as small as `trot`'s, at random | A crowd at all times, but not for `walk`, whose tick differs, nor against two couriers that compare |
| **A lowered visit runs one leg of `jog`, and not two smaller ones** | The best lead. No courier could tell, and `jog` could last to the end. It needs 1.5 Mbit/s, so slower lines and rushes still need a step |

None was built.

**Test.** `known_bug_b5601_…` in `shelf-net`, which is expected to fail.
