# B3801: on `amble`, one batch breaks R7

**Found by** [tracing the run on sixty machines](../three-thousand-servers.md#twins-and-p6-traced), where it caused four breaches. It is a fault of the judge, and nothing leaks.

**Cause.** Twins' ticks are not in step, so a look can fall between their batches. The judge allows a second to differ by 20% and 250 bytes, which is two batches on `reader`.
On `amble` a second has four or five batches, so one more is 26%. The seconds before and after usually cover that, but not when the steady link and the visit's both have their larger count in the same second.

**Fix.** A wider limit would be an excuse. Where a second has so few batches, the judge compares each link's running total with its twin's. The lead may vary by one batch over the whole step, up and down.

| Record | Breaches of R7 before | Now |
|---|--:|---|
| Sixty machines | 13 | 9: the three pauses, as before |
| A later run on one machine | 13 | 0 |
| Another | 7 | 1, as `amble` opened a moment apart |

**Tests.** `test_b3801_…` has sound twins whose ticks are 60 ms apart, in which the old rule finds 72 breaches. Four plants are each caught: one batch more down, one more up, one fewer, and two that come early.

**Limit.** If no look ever falls between the twins' ticks, one extra batch in the whole step passes. A second one does not. The old rule let one pass in almost every second. [B4060](b4060-the-judge-misses-leads-on-amble.md) closes that gap and two others.
