# B2020: a backup got nothing if a steward's keys came after the draw

**Found by** a model tester of the fixes, on real processes.

**Cause.** A slot names the keys that were listed at its time. The fix for B1281 guessed two sets for each set of stewards: all, and all but the newcomers.

**Fix** (`batch::fit`). The backup blinds once for each set of stewards, and tries every subset of their keys against the slot's hash. That is 7 hashes with three stewards.

**Tests.** `passes::histories`, a seeded checker of absences, raises, restores, stops, changes and upgrades between a backup and its restore. Before the fixes for B2020 to B2024, 11 of its 16 seeds failed. Each of those bugs also has a case of its own there.
