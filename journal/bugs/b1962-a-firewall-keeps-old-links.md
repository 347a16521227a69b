# B1962: a guard behind a stateful firewall kept new clients waiting

**Found by** a model tester of the fix for B452, on real processes.

**How it showed.** Where a firewall stopped only the new connections of their first three guards, 5 of 8 `pocket` starts failed.

**Cause.** Any old onward link stopped the guard's probe. But links carry one lane each, so those of other lanes are no use to a newcomer.

**Fix.** The guard probes after a failed dial although links run, at most every 10 s or so. If it reaches nobody, it takes no clients, and hangs up on those of the last 30 s. Older ones stay while any onward link does, so that a guard which is only overloaded does not shed them all.

**Cost.** While a relay is down, a guard that is asked for it dials up to eight servers and the stewards that often.

**Test.** `firewalled_guards::b1962_…`. A first fetch takes 20 s. Without the fix no guard notices, though the fetch still came within 60 s on those four seeds.
