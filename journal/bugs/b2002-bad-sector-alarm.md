# B2002: one bad sector alarmed for ever

**Found by** a model tester, on real processes. Only deleting `notices` ended the alarm.

**Cause.** Any unread page counted as a failing file, though the server went on storing and voting.

**Fix.** Up to one page in 16 that has failed ten reads, over five minutes, is no alarm. Such pages are still left alone and tried. The alarm now says to keep the files. A retry also no longer ends the alarm of a failed write.

**Turned down.** Writing over the sector, which would mend it, and destroy its records if the fault would have passed.

**Test.** `records::tests::b2002_…`. It fails without the fix.
