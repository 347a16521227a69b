# B3360: a courier's warm set grew by what had been read (fixed)

**Found by** reading, soon after [couriers began to keep all holders connected](../warm-holders.md). It was in no release in this form.

A courier dialled 64 new holders in each round, but took any connection that was already open into its warm set at once. Those are the ones that reads have opened, and a read from a warm holder no longer waits for a handshake.
So for the minute that 2,000 dials take, a block that someone had just read came sooner (R10). A spy could start that minute with a visit. In 0.7 the same could happen when a courier's circuits rose by over 16 at once.

The set now grows by 64 in one fixed order, connected or not. Among 750 simulated servers, 95% of the blocks that had been read came quickly, against 56% of the others. Now 20% and 19% do.
`visits::holders::b3360_…` fails with the old rule.
