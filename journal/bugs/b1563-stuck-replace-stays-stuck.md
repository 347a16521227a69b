# B1563: stuck replace stays stuck (open)

**Found by** a model tester, on real processes.

**How it shows.** A network that 0.6 left stuck in a change stays so, if most of the next stewards are gone.

**Cause, from reading.** As B1282. The entry on B1061 was wrong to say that every `replace` comes free.

No fix has been tried, and it has no test yet.
