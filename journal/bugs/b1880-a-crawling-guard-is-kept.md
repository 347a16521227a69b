# B1880: a client never left a guard that skips ticks

**Found by** a model, from a lead in [B1443](b1601-return-to-a-stalling-guard.md).

**How it showed.** A visitor started on a guard that ran for 30% of each second. A fetch of 262 KB failed, and after two minutes it was still there. At 15% the fetch took 91 s.

**Cause.** Each stall ended by itself, so patience grew until the guard was never silent. And its throughput was judged by the cells in each batch that came. A starved guard sends few batches, so they could all be full.

**Fix.** Cells are counted against the lane's ticks. Two periods in a row with under half of their batches are enough. The slowest fetch now takes 38 s.

**Left.** By then the visit has stepped down, often to its end, as on a slow line.

**Tests.** `visits::one_guard::b1880_…`, and a unit test in `throughput.rs`.
