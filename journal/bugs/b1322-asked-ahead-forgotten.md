# B1322: `server apply` said "approved" of a move that it no longer asked for

**Found by** a tester, a model. After `apply --address` and then `apply --zone`, or a rejection, the volunteer was told "approved", moved, and was dropped.

**Cause.** Each request was built from `server.toml`, which does not yet have what was asked for ahead.

**Fix.** `ahead.json` keeps that until the setting is edited or another value is asked for, and `apply` prints it. What 0.6 asked for ahead must be given once more.

**Test.** `volunteer::what_was_asked_for_ahead_stays_in_later_requests_until_it_is_withdrawn`.
It fails if `ahead.json` is not read.
