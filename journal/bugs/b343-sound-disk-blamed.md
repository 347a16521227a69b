# B343: a holder that was briefly a guard blamed its disk

**Found by** a tester of the last fixes, a model. Beside the right alarm that it must be resized, `status` said that the disk refuses writes.

**Cause.** The guard freed the store's file under the running server, which went on offering the old store's room. Its next write went to a deleted file, and failed.

**Fix.** A store that has given its file up has no room, and touches the disk no more. It is given up under the writer's lock, and only if it is still empty.
That also closes a gap found by reading: a guard that was made a holder at that moment could sign for a block, and then free the file with it.

**Cost.** None.

**Tests.** `volunteer::a_holder_that_was_a_guard_since_it_started_does_not_blame_its_disk`, whose steps showed the false alarm before, and `store::a_store_is_given_up_only_while_it_is_empty`.
