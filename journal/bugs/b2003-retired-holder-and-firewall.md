# B2003: a retired holder was told to check its firewall

**Found by** a model tester, on real processes.

**Cause.** For B1700, stewards listed a retired holder as silent, and `server check` cannot tell that from one that they do not reach.

**Fix.** That rule went with [B2004](b2004-no-bound-under-30.md). A retired holder is present for as long as it runs, as in 0.6.

**Test.** `repair::uneven::b2003_…`. It fails with that rule put back.
