# K31: a holder can pass a proof by fetching the block (open)

**Found by** an earlier review, in [repair](repair.md). A server that keeps its index, drops its data and fetches each block that it is asked to prove is counted as a copy.
In the simulator 35 blocks still had two copies after 30 minutes.

**Cause.** All three copies are the same bytes, and any holder may read them.

**Why it is open.** A time limit cannot tell a fetch from a slow disk. Refusing reads of a block that is being proved fails, since the liar asks the third holder, or has a courier ask.
A real proof needs each copy encoded for its holder by a function that is slow to compute, which is a new format and slows every read.
Each liar costs a block at most its own copy, and a block with none left is decoded from its stripe.

**Test.** `repair::rogues::known_bug_k31_a_server_that_proves_blocks_by_fetching_them_is_replaced`.
