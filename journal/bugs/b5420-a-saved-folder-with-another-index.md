# B5420: a folder that was saved with an earlier index, and whose key was lost, was paid for again

**Found by** a model tester who tried to break [B5051's fix](b5051-another-index-pays-again.md), on real processes: 12 tokens for a folder of 6.

**Cause.** That fix let an index differ only until the publish was saved. A repeat after that saw records of another index, and started afresh.

**Fix.** A saved checkpoint is compared in the same way. It counts only if it has every load that the repeat would make, so the key is the same.

**Test.** `passes::paying::other_index`.
