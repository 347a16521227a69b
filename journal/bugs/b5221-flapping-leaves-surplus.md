# B5221: a holder that kept dropping out left surplus copies for a day

**Found by** a model tester, as a lead. A minute after 134 faults, 2,671 of 3,528 blocks still had four or five copies.

**Cause.** A copy that is removed at once and then sent again is taken for a sign of a bad route, and stays for a day. A second loss of the same holder looked the same.

**Fix.** A holder forgets those removals whenever another is lost.

**Cost.** Beside a bad route, a copy may be sent once more for each loss.

**Test.** `repair::passing_faults::b5221_…`, which finds 315 copies for 288 without the fix.
