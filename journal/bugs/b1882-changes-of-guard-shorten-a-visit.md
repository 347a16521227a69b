# B1882: changes of guard end a `pocket` visit early, and the check of P6 fails (open)

**Found by** the simulator, on seeds 1100710243 and 1100710256 of `c96b95fa`. A visit's link ended one or two marks early, five minutes after its guard's fault.

**Cause.** Links that open again are paid for from the visit's 11.5 MB, which has no slack. The protocol says so, but the checker excuses an end only near the fault. Demand plays no part: after two killed guards, an idle and a busy twin both lose 39.8 s.

**Why it stays.** NET3 caps the bytes, VIS3 says that dropped connections add none, and VIS1's timetable uses them all. Each new link needs handshakes, so one of the three must give. The checker was given no new excuse.

**Test.** `visits::timetable::known_bug_b1882_…`, which also compares the twins.
