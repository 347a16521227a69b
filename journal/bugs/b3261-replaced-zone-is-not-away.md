# B3261: a large zone that is replaced does not become away (open)

**Found by** a model tester, on real processes, in [the first outside check](../outside-check-0.8-first.md). It has no test yet.

Over a quarter of the servers die and are replaced. After 20 grace periods none is away, and the replacements are still new. With fewer, it works. Nothing is lost, and it ends after three days.

**Cause, from reading.** Stewards drop nobody while over a quarter are overdue, so the dead are still present when the replacements come. `Standings::peak` counts both as running together.
