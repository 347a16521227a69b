# B5050: three slow disks of 30 failed publishes

**Found by** two model testers, on real processes. With 1 s for each call, or 20 s for each write, publishes failed after about 90 s with "too few servers gave receipts". The holders said "Disk good", and were never dropped.

**Cause.** That of [B4141](b4141-hung-disks-outlast-a-seal.md): two rounds of waiting in one errand, and no memory between tries.

**Fix.** [One round, a memory of stalls, and a holder that says when it is behind](../one-round-writes.md). `server status` and the disk's alarm show that too.

**Tests.** `courier::slow_disks::b5050_…`.
