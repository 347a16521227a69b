# B5331: an app without `maintain` booked no visits

**Found by** the clients tester, a model: three visits of an app that was killed left the day's record as it was.

**Cause.** Only `maintain` and `save_roster` wrote the record.

**Fix.** The `Service` keeps it saved from its start until it is dropped.

**Cost.** None.

**Test.** `sdk::b5331_…`.
