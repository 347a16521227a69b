# Make a change of tail cheap, and keep tails short (B3620 to B3622)

**Problem.** [Among 3,000 servers](where-the-time-goes.md), 200 KB took 1.5 s on its first two tails, 2.2 if both changed, and 4.5 to 10 if it met five couriers.

[A trace](a-fetch-hop-by-hop.md) found slow start on each tail's link, and [reads that were asked again too late](bugs/b3620-late-answers-were-thrown-away.md).
