# B5036: after a crash, a disk showed which blocks were arriving

**Found by** a model tester, on real processes. Slots that the table called free still opened with the store's key, and named only stripes of the publish that was under way.

**Cause.** A slot is flushed before its table page, and a freed slot is erased after it. Nothing erased what a crash or a failed write left between the two.

**Fix.** The pass that reads each free label for spare copies after a start also tries the store's key, which takes no further read. Failed writes and removals note their slots too. The holder writes the table page again, and then erases the label. That also clears what 0.8 has left.

**Sooner.** On a large disk that pass takes hours. So chance now picks only a page of the table, and the page's salt ranks its slots (`store/vacant.rs`). A crash before the page is written leaves the salt, and a start reads each page's slots in that order until two are empty.
That is about two reads for each 508 slots, and at most 32 where spare copies fill the page. Each write of the page draws a new salt, so no past choice can be worked out. No format changes, and the list of free slots is gone from memory, with its 4 bytes a slot.

| Not built | Why |
|---|---|
| Note the next slots in the header | A third flush for each write, or the note shows the last blocks until it is written back |
| Draw slots from a hash of the table | Whoever has the keys could undo the writes one by one, and so learn their order |

**Cost.** Each block takes 4 KB of BLAKE3 and a look at 508 entries. In a store with under one slot in 4,000 free, it takes a pass over the index. Neither was timed.

**What remains.** A disk that is taken during a write still shows it. So does one whose server has not run since, and a block that was leaving is found only by the whole pass.
A label cannot be made to open only once the table lists it: the table has no room for a secret, and must be rebuilt from the slots when a page rots. Keying it by the position fails too, since whoever has a file's key knows the positions.

**Tests.** `store::b5036_…`, `hints::b5036_…`, and `store::known_bug_b5036_…` for what remains.
