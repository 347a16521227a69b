# B880: on an overloaded machine, visits ran slowly from their start

**Found by** [the measurements of 0.6](../measurements-0.6.md).

**Cause.** A starved guard skips ticks. Its client takes two short seconds at a start for a slow line, and a visit only steps down (R8). We stalled one party for part of every 0.4 s, in the simulator, for a visit's first five seconds. The original runs kept nothing to check this against.

| Runs for | The client | Every middle | The guard |
|---|---|---|---|
| 90% or 70% of the time | `sprint` | `sprint` | `sprint` |
| 30% | `sprint` | `sprint` | `trot`, a ninth of the rate |

**No fix.** Such a guard has no room, which VIS1 asks for, and the client reports the lower rate. The protocol's page now has this limit.

**Test.** `visits::waits::b880_…`.
