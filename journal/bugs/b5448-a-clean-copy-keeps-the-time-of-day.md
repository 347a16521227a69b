# B5448: a clean copy keeps a film's start time if it is under a day (open)

**Found by** a model tester. It is the rest of B5035, and 0.8 does the same.

**Cause.** A start counts as a clock only from a day on, since real edits start late too. A recorder that counts from midnight so leaves the time of day.

**To try.** Move all tracks back by the earliest start. No fix has been tried, and there is no test.
