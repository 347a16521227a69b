# B5402: a client on 0.8 keeps waiting guards on its list (open)

**Found by** a model tester, on real processes. The fix for B2200 caused it.

**How it showed.** With 28 guards waiting and 4 serving, 2 of 8 new homes on 0.8 could not start. Homes on 0.9 could.

**Cause.** Version 0.8 takes a waiting server for one that is away, and clients keep those among their eight guards.

**No fix was built.** The old bug lost files, so the steps stay. This one ends when the guards join, or the client is upgraded.

| Weighed | Why not |
|---|---|
| Keep the admission out of the table that 0.8 reads | It needs a second queue of votes that outlasts restores, only so that an old program runs |
| Leave waiting guards out of an exported file | A table is signed whole, and the first update brings them back |
| Let guards join first | It does not help those that are admitted once a step is full, as in the find, and leaves too few holders for spare copies |

**Test.** `repair::steps::known_bug_b5402_…`. It counts the guards in the table as 0.8 does, and does not run that program.
