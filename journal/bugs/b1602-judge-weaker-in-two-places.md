# B1602: judge weaker in two places (open)

**Found by** a model tester.

**How it shows.** The history's judge lets two refused corrections excuse each other, and a late wipe hide missing copies. It raises a false alarm on the opening of `pocket`'s warm links.

**Cause, from reading.** `is_rightly_outdated` counts failed corrections, P4's last check starts at the last wipe, and `OPENING_SECONDS` is still 2.

No fix has been tried, and it has no test yet.
