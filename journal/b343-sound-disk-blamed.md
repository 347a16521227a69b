# B343: a holder that was briefly a guard blames its disk (open)

**Found by** a tester of the last fixes, a model. Beside the right alarm that it must be resized, `status` says that the disk refuses writes.

**Cause,** by reading. The guard freed the store's file under the running holder, whose next write fails. No fix was tried, and it has no test yet.
