# B5381: a publish that had fitted was told "full" when a disk was lost during its seals

**Found by** `retiring::a_disk_that_is_lost_during_long_seals_…`, once other changes had shifted its random draws. It had passed on 0.8 by luck.

**Cause.** The house that lost the disk had 423 to 440 of its 440 slots for publishes in use. The copy that replaces the lost one counted as a publish, so the seal was refused, though repair would have put the same copy there a minute later.

**Options.** With 900 slots the test passes, but that hides the fault.

**Fix.** A seal's copy may use the room that repair uses, if no candidate in its house has room for a publish and it stands in for a rightful holder of that house that does not answer. The upload itself is still held to the limit.

**Not tried.** A second reader found the first condition too wide ([B5460](b5460-a-seal-passes-the-limit-too-easily.md)). No tester has tried to store past the limit with it, for instance with a holder that is silent on purpose.

**Test.** The same, unchanged. It failed before the fix.
