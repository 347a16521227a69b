# B3801: on `amble`, one batch breaks R7 (open)

**Found by** [tracing the run on sixty machines](../three-thousand-servers.md#twins-and-p6-traced), where it caused four breaches. It is a fault of the judge, and nothing leaks.

**Cause.** Twins' ticks are not in step, so a look can fall between their batches. The judge allows a second to differ by 20% and 250 bytes, which is two batches on `reader`.
On `amble` a second has four or five batches, so one more is 26%. The seconds before and after usually cover that, but not when the steady link and the visit's both have their larger count in the same second.

**Not fixed,** since a wider limit would be an excuse. Comparing each link's running total with its twin's, to within one batch, would be stricter than today and have no such error.
