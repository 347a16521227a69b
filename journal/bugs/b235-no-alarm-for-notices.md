# B235: no alarm when `notices` or `spent` could not be used

**Found by** the second operators tester and the second history tester, both models, by reading.

**Cause.** Only the block store was watched. A holder that could not make or write these files, or whose writes to them hung, had no vote on posts or tokens, and `server status` passed.

**Fix.** `records_alarm` is 1 while either file is missing, has failed its last write, or has left a call unanswered for 30 to 60 s. `server status` and `check` then fail on a holder.

**What is left.** The holder stays on the roster, as its blocks are sound, and keeps its seats until its volunteer acts.

**Tests.** `volunteer::a_holder_that_cannot_make_its_notices_raises_an_alarm`, and `records::tests::a_file_that_is_missing_fails_or_hangs_is_an_alarm_until_a_write_works`.

## A hang while nothing is written

At first a hang showed only once something was written. A thread of its own now reads one page of each file from the device every 30 s, so that the block store's threads cannot hang with it.
Test: `records::tests::a_file_that_hangs_is_an_alarm_although_nothing_is_written`.
