# B176: read errors at a start could free intact slots

**Found by** the second operators tester, a model, by reading. A test of the store confirmed it.

**Cause.** A table page that cannot be read is rebuilt from its slots, and saved. If only some of those could not be read either, they were entered as free, and later overwritten. A resize did the same.

**Fix.** Such a slot gets the entry 2^64 − 1, "not known". It is neither listed nor free, and `holder_unreadable_blocks` counts it. It is read again at each start, at a resize, and when the server retires or drains.
Refusing to start was rejected: two bad sectors would cost a whole disk.

**Cost.** A slot that never reads again stays out of use, even if it was empty. `server retire` then ends with its error about unreadable blocks, a guard keeps its store, and a resize that must move the slot fails.
The store's version is unchanged. By reading, 0.4 takes the entry for a damaged block and frees the slot, which is what it did before.

**Tests.** `resize::passing_read_errors_at_a_start_lose_no_block`, which failed before, and the two `resize::slots_that_a_start_could_not_read_…`. It was not tried on the real programs.
