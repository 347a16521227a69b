# B843: a pause of its line shows a visitor to two more guards (open)

**Found by** reading, when visitors were kept to one guard.

**Cause.** A frozen guard and a paused line look the same until some other server answers.

**Fix.** Only in part. Dials that are still waiting are dropped when the guard is heard again, and patience follows the round trip. A line that queues packets through its pause still delivers those dials. Waiting out a pause of 2 s first would add about 1.6 s to every failover, by calculation, which the 5 s for a megabyte has no room for.

**Test.** See `visits::one_guard::known_bug_b843_…`.
