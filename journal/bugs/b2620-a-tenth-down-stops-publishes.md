# B2620: with a tenth of the servers down, some publishes failed

**Found by** a tester of B2400's fix, a model, on real processes. That fix caused it, on fleets with few holders, or with one operator's couriers.

**Cause.** The courier waited for holders that it had passed over, whenever a few others could destroy the stripe. Dead holders counted too, and every retry placed the stripe alike.

**Fix.** It waits only if it missed more than a tenth of the servers.

**Cost.** A stripe that is written while up to a tenth is down or slow may not outlast the loss of another tenth until it has been repaired, as before B2400's fix.

**Test.** `safety::stripe::tests::b2620_…` pins the boundary.
