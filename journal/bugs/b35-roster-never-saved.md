# B35: holders that came from 0.3 never saved their roster

**Found by** the operators tester, a model. A holder of 2,100 MiB restarted with a removed steward and a revoked server, and its log had one warning.

**Cause.** 0.4 added the file `spent` beside a store that 0.3 had sized without it. From about 2 GB the files passed `capacity` (K53), and each save of the roster was refused for that.

**Fix.** At a start, a store that leaves too little room for the other files is shrunk in place, to the size that a new one would have. The roster's budget no longer counts what the store
is over, so it is saved even if the store is too full to shrink, which is an alarm. A failed save is an alarm too, and is tried again every 10 s.

**Cost.** Such a store loses up to 230 MB once, since it shrinks in steps of 170 MB. That start moves up to 6,300 blocks and writes the table anew.

**Tests.** End to end: `volunteer::a_store_as_large_as_version_0_3_made_it_leaves_room_for_the_other_files` and `a_roster_that_cannot_be_saved_is_an_alarm_until_it_is_saved`.

**Turned down.** A smaller `spent` would fit too, but the holder could then keep fewer tokens than its share.
