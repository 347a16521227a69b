# B5036: after a crash, a disk showed which blocks were arriving

**Found by** a model tester, on real processes. Slots that the table called free still opened with the store's key, and named only stripes of the publish that was under way.

**Cause.** A slot is flushed before its table page, and a freed slot is erased after it. Nothing erased what a crash or a failed write left between the two.

**Fix.** The pass that reads each free label for spare copies after a start also tries the store's key, which takes no further read. Failed writes and removals note their slots too. The holder writes the table page again, and then erases the label. That also clears what 0.8 has left.

**What remains.** A disk that is taken during a write, or before that pass has reached the slot, still shows it. On a large disk the pass takes hours.
A label cannot be made to open only once the table lists it: the table has no room for a secret, and must be rebuilt from the slots when a page rots. Keying it by the position fails too, since whoever has a file's key knows the positions.

**Tests.** `store::b5036_…`.
