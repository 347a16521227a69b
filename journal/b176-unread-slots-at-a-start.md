# B176: read errors at a start can free intact slots (open)

**Found by** the second operators tester, a model, by reading. A test of the store confirms it.

**Cause.** A table page that cannot be read is rebuilt from its slots, and saved. If only some of those cannot be read either, they are entered as free, with no alarm. Repair replaces their blocks, as after any loss of a copy.

**Why it is open.** There was no time to try a fix. Refusing to start would let two bad sectors cost a whole disk. The table needs an entry for "not known", which is read again at each start, and that changes its format.

**Test.** `resize::known_bug_b176_passing_read_errors_at_a_start_lose_no_block`.
