# B5402: a client on 0.8 keeps waiting guards on its list (open)

**Found by** a model tester, on real processes. The fix for B2200 caused it.

**How it showed.** With 28 guards waiting and 4 serving, 2 of 8 new homes on 0.8 could not start. Homes on 0.9 could.

**Cause.** Version 0.8 takes a waiting server for one that is away, and clients keep those among their eight guards.

**No fix was tried.** It needs the admission kept out of the table that 0.8 reads. The old bug lost files, so the steps stay. This one ends when the guards join, or the client is upgraded. It has no test, since that needs the old program.
