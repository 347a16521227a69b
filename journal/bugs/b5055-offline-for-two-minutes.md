# B5055: a publish that began offline failed after 120 s, and said 60

**Found by** a model tester, on real processes.

**Cause.** The uploads waited behind the first look at the room. Its error was dropped, and they then waited a minute of their own.

**Fix.** Being offline ends the publish if no upload has begun. Other errors of that look are still dropped, since a slow lane can be busy with randomizers for minutes.

**Test.** `passes::outages::b5055_…`.
