# B1342: firefox delays redials (open)

**Found by** a model tester, on real processes.

**How it shows.** In Firefox, with one bridge, a tab can stay offline for a minute after a long outage.

**Cause, from reading.** Firefox delays WebSockets to an address that has failed, by up to 60 s, and our redials run that up.

No fix has been tried, and it has no test yet.
