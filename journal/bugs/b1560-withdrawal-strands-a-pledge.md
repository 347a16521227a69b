# B1560: withdrawal strands a pledge (open)

**Found by** a model tester, on real processes.

**How it shows.** A `change withdraw` in the second that another steward backs the change can leave that one bound to it. If the newcomer and the withdrawer then go, nothing more is decided.

**Cause, from reading.** A backer is free until its own pledge, and nothing releases one that has pledged.

No fix has been tried, and it has no test yet.
