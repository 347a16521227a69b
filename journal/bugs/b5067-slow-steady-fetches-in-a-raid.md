# B5067: the slowest steady fetch in a raid may be slower than on 0.7 (open)

**Found by** a model tester, with `bench`. It had 4.4, 8.3 and 1.9 s added, where 0.7 had 2.5 to 3.4.

**Cause, from reading.** Not known. It is a lead, and has not been traced.

**To try.** Trace the slowest fetches of both versions, in turn on a calm machine. No fix has been tried.

**Test.** None.
