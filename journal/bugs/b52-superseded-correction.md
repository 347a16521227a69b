# B52: a correction was reported as posted, and followers never got it

**Found by** a tester of the page, a model. "6 million", corrected to "7 million" and then back, printed the first correction's number.

**Cause.** Any recent entry with the same title, key and `replaces` was taken for the post itself.

**Fix.** A correction is no repeat once a later entry of the same story stands. A story is what the timeline groups: an entry, its corrections and theirs.
Two corrections may be joined only through entries older than the recent twenty, so the poster reads back as far as that needs.
Counting any later correction as superseding would be simpler, but a retry after someone had corrected another story would then add a second entry.

An original that has been corrected is still a repeat (FEED3): a retry must not bring a corrected story back. What a running command got in is its own, whatever followed.

**Test.** `feeds::repeats::a_correction_that_was_superseded_is_no_repeat`.
