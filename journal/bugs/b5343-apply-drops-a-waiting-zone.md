# B5343: the next `server apply` dropped a waiting change of zone

**Found by** a model tester, on real processes.

**How it showed.** After `apply --zone OVH`, an `apply --address` or a bare `apply` left only the address in the stewards' queue. The volunteer heard "approved", and kept the old zone.

**Cause.** A request kept the last one's zone only for a server that had none, so that a zone which the stewards had corrected was not asked for again.

**Fix.** `ahead.json` keeps the zone that was asked for beside the one that was listed then, as it does an address. It stays in every request until the listed zone changes, or `--zone` withdraws it.

**Test.** `zones::b5343_…`.
