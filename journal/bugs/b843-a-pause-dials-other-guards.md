# B843: a pause of its line shows a visitor to two more guards (open)

**Found by** reading, when visitors were kept to one guard.

**How it showed.** After 0.2 to 0.4 s of silence a visitor dialled two other guards, and a line that queued packets delivered those dials.

**Cause.** A frozen guard and a paused line were taken to look the same. They do not: the machine of a frozen program still acknowledges packets.

**Tried, also for K7, and [undone](b1960-doubt-at-every-stall.md).** When a batch is overdue, the client asks the system when an acknowledgement last came (`TCP_INFO`). If none has, the guard gets the longest patience, 2 s or 2.5 s on `pocket`. So does a visitor's guard wherever the system cannot tell. That verdict holds until the next batch, since after a pause acknowledgements can come first.

**Cost.** A guard that is unplugged or cut off is left up to 1.8 s later. In a browser, behind a proxy or outside Linux, so is a visitor's frozen guard. One that stalls again and again for under 2 s is left there only [by its throughput](b1880-a-crawling-guard-is-kept.md), when the visit has stepped down.

**A long pause has no fix.** Until a pause ends, the client has the same packets, none, as if its guard were unplugged. P3 needs it to dial others in that case, and VIS5 forbids it in this one. A longer wait only moves the limit.

**Tests.** `known_bug_b843_…`, for a short pause and a long one.
