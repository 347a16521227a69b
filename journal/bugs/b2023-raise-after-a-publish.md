# B2023: a backup got nothing of what its home drew after a publish

**Found by** a model tester of the fixes, on real processes.

**Cause.** The first publish erased the period's seed, so a later raise was drawn from a random one.

**Fix.** When a token is erased, the seed that made it gives way to its hash. A backup tries 64 hashes of its own seed on each slot's tag. A seized home still leads to no spent token. A home always has a seed now, so its absence dates nothing, which was B1861's reason against a new one.

**Cost.** A copy of a home can also make the tokens of later raises, in the two periods that it covers anyway (K47).

**Test.** `histories::a_backup_gets_back_the_raises_…`.
