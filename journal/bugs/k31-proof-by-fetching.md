# K31: a holder can pass a proof by fetching the block (open, with no fix)

**Found by** an earlier review, in [repair](../repair.md). A server that keeps its index, drops its data and fetches each block that it is asked to prove is counted as a copy.
In the simulator 35 blocks still had two copies after 30 minutes.

**Cause.** All three copies are the same bytes, and any holder may read them.

**Why it is open.** A time limit cannot tell a fetch from a slow disk. Refusing reads of a block that is being proved fails, since the liar asks the third holder, or has a courier ask.
A real proof needs each copy encoded for its holder by a function that is slow to compute, which is a new format and slows every read.
Each liar costs a block at most its own copy, and a block with none left is decoded from its stripe.

**Test.** `repair::rogues::known_bug_k31_a_server_that_proves_blocks_by_fetching_them_is_replaced`.

## Why no test of a holder can fix it

A holder must give any block to any courier, and it may be a courier or ask one as a reader. So a liar can turn each read of its disk into a read of the network, and run the honest program on top.
Every answer is then the honest one, to any question, and only its time and the reads elsewhere differ.

- **Time.** A fetch takes milliseconds, and a disk that takes 20 s must start no repair (B5). Chaining many reads scales both alike.
- **Reads elsewhere.** The asker could notice a `Get` for the block that it is asking about. That catches the test's liar, which asks the asker, and no other: it can ask the third holder, a courier's cache, or decode 16 other columns.
  To watch all of those, 72 holders would have to report reads to each other, and any of them could frame an honest server by reading.
- **Copies that differ.** If a holder can decode its copy to serve it, it can encode a fetched one. Only an encoding that takes longer than the slowest honest disk would show, and each of a stripe's 72 writes would pay that in processor time.

I wrote no code, as each of these would at best turn the test green and leave the bug.

## An attempt that ran

The asker refused to serve a block to the server that it was asking to prove it. That replaced the test's liar, and every block had three copies again.
A liar that asks the third holder, a change of three lines, left the same 35 blocks short. Warning the third holder too would move the liar to a decode or to a fetch as a reader, which no server may refuse or can tell from any other.
So the change was not kept, and the test now has the second liar.

## The case for closing it as a limit

This is the argument for a second reader.

**No proof would strengthen a promise.** Suppose a perfect one. A holder that passes it can still refuse the block to a reader, or erase it a moment later, at a time of its choosing. So a dishonest holder's copy is worth nothing with or without it.
The checks of P3 therefore count dishonest holders among the tenth, like dead ones. K31 gives a liar one thing only: it saves its disk.

**What it can cost.** Let a tenth of the servers fake their copies, and another tenth crash, which is twice what P3 covers. A block then has no copy with chance 0.2^3, and a stripe lacks nine of its 24 with chance 1.6 in 10^13. If all of them are holders, it is 0.3^3 and 7 in 10^9: two of the 340 million stripes in 800 TB, before spare copies. These figures are calculated.

**One option was missing above.** With a trapdoor encoding, such as RSA, a holder can decode its copy and cannot make it again. But somebody must hold the trapdoor and encode every repaired copy. By calculation one raid then costs each survivor 46 core-hours, against P4's 30 minutes.

The expected failure stays, to pin the limit. [The reference](../../docs/reference/storage.md#what-repair-cannot-see) states it.

## A second model reader's verdict

**No fix is possible, but a promise is broken, so it stays a known issue.** The argument holds, and so do its figures.
But it answers only P3. C1 promises three copies wherever one *honest* holder has the block, so it covers dishonest others, and the expected failure leaves 35 blocks at two with no alarm. Adding a condition to C1 would narrow it.
