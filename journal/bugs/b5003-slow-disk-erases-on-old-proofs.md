# B5003: a slow disk erased copies on proofs that were 25 s old

**Found by** a model tester, on real processes. A fallback took 400 ms for a read. Three provers died just after proving a batch, and 25 s later it erased all 64 blocks. For 9 to 15 of them that was the last copy.

**Cause.** The proofs' age was checked once. The store then waited for its lock, read each block from the device, and wrote up to 64 pages of its table.
The same mistake was in two more places:

- A guard that hands its blocks over allowed its proofs two minutes, and checked that before the same wait.
- A word was dated when its answer was read. A holder that was paused with the answer waiting took it for new.

**Fix.** The store finds the slots before any proof is asked for (`Store::locate`). It then checks the proofs under its lock, just before it writes each page of the table (`Store::remove_located`). A word is dated when it is asked for.
A holder renews its words for as long as its disk gets on. A guard may make no such call, so it asks for the proofs once more, and halves its batch if they come too late.

Uploads that give way need no proof, and nothing may vouch for them meanwhile. So those paths are as they were.

**Cost.** A guard that has blocks to hand over has each proved three times, where it was twice. It keeps a block while one of the three holders takes over two seconds for a single proof.
One write that has begun cannot be called back, however long the disk takes over it.

**Tests.** `repair::old_proofs::b5003_…` (two), each with slow reads and with slow writes.
