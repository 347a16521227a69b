# B2201: a visit's middle was often in its guard's zone

**Found by** a model tester, on real processes: 5 of 12 visits, with three zones. One provider then saw both sides of the usher.

**Cause.** Only ushers were sorted by operator and zone, though the protocol promises it of middles too (USH2).

**Fix.** One function picks both.

**Test.** `detours::b803_b2201_…`.
