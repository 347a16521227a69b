# B11: blocks were stored twice on one disk, for good

**Found by** the storage and operators testers, both models. After a few seconds of read errors, 128 of a holder's 175 blocks took two slots. A killed shrink left 187 slots listed for 161 blocks.

**Cause.** An unreadable slot was unlisted but kept in the table, since it might be intact. Repair wrote a second copy, the next start listed both, and nothing removed one.

**Fix.** The store remembers such slots. When the block arrives again it first retries the old slot, and frees it if a new copy has to be written.
The scrub and `server resize` remove second copies, which also cleans what 0.4 left. Both copies are read first, since two different blocks can share a position.

**Cost.** None, unless a position has two slots.

**Tests.** Simulator: `store::a_block_that_was_unreadable_for_a_while_ends_up_in_one_slot`, `resize::the_second_copies_that_a_killed_shrink_leaves_are_removed` and
`repair::failing::passing_read_errors_leave_no_block_in_two_slots`.

**Turned down.** Removing them while opening the store would keep a large server down past its grace period.
