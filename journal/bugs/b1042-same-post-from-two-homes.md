# B1042: the same post from two homes moved a confirmed entry

**Found by** a model tester, on real processes.

**How it showed.** With `--copies 2`, one home printed 1 and the other 2, and followers had no entry 1.

**Cause.** Each home made its own copies. Forks were found by all keys, and moves by the first.

**Fix.** Entries that differ only in further copies are one entry, listed with all of those.

**Turned down.** Joining the copies when they arrive. A thief could then add a false copy to a true entry, and no closing would remove it. They are stored apart, and joined in the list unless a closing disowns one.

**Test.** `feeds::desks`.
