# B1046: a repeat undid a correction if its number was shared

**Found by** a model tester, on real processes.

**How it showed.** The other entry with its number was a correction, and the repeat was posted as new.

**Cause.** The poster had its own way to follow corrections, by number alone, and took `replaces` from the wrong entry.

**Fix.** That code is gone. The poster asks `versions`, as followers do ([the design](../one-identity-for-entries.md)).

**Test.** `feeds::desks`, by its rule `Repeat`.
