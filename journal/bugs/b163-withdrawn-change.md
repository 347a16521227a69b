# B163: a withdrawn change took effect through `second`

**Found by** the second tester of the servers, a model.

**How it showed.** A volunteer asked for 240 MiB, one steward approved, and the volunteer withdrew. Another steward ran `second`, and the server was listed with the disk that it did not have.

**Cause.** A withdrawal only cleared queues. The approval stayed in the first steward's list, which is what `second` reads.

**Fix** (`steward/withdrawals.rs`). Each steward remembers the changes that a server has asked for until they are in force. When one is withdrawn or replaced, the steward takes its vote back, and refuses to approve it,
in case the first steward was down. `steward admit` overrules that. The queue also compares with the steward's own entry before it says `IN FORCE`.

**Cost.** `changes` in `records.json`. A restored steward has forgotten them, so it shows a withdrawal as a change to approve.

**Tests.** `stewards::withdrawals`.

**Turned down.** Going back to what is in force at every withdrawal needs no record, but would let a server erase a steward's own proposal to shrink it.
