# B5510: servers that return from being away skip the steps (open)

**Found by** a model, while fixing B5406. It was shown in the simulator only.

**How it shows.** A fleet of 60 loses 48 servers for three days, so they are away. Files are published on the 12. When the 48 return together, six of the 12 are a tenth, and have every copy of too many blocks.

**Cause.** A return is a growth, and nobody who returns waits.

**No fix was built.** A holder that waits is not asked for blocks, and after so large an outage it may have the last copies of older files. Making it wait would keep those files unreadable for certain, to guard newer ones against a further loss.
Only those that have no block could safely wait. Guards have none, but taking them off clients' lists would let an outage steer clients (R9).

**Test.** `repair::steps::known_bug_b5510_…`.
