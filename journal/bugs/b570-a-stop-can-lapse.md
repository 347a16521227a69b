# B570: a stop could lapse

**Found by** an independent check of 0.6, by a model.

**Cause.** Only stewards held the stops, and one that had just started answered draws before it had read the others.

**Fix.** A steward catches up on the grants before it answers a draw. For each stop the stewards also retire a hash of the pass in the roster, which every server keeps. That is a kind of row that 0.6 knows, so no format changes.

**Cost.** About 40 bytes of roster for each stop, and anyone sees when some pass is stopped. The roster takes 4,096, so that it fits one update. Later stops stay with the stewards alone.

**Tests.** `catching_up::a_stop_outlives_every_stewards_disk`.
