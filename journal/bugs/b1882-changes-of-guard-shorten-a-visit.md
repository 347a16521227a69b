# B1882: changes of guard ended a `pocket` visit early, and the check of P6 failed

**Found by** the simulator, on seeds 1100710243 and 1100710256 of `c96b95fa`. A visit's link ended one or two marks early, five minutes after its guard's fault.

**Cause.** Links that open again are paid for from the visit's 11.5 MB, which has little slack. The visit paid at its end. Demand plays no part: after two killed guards, an idle and a busy twin both lost 39.8 s.

**Fix.** It pays at once. Before a link opens, and on each mark, the visit works out whether the rest of its timetable fits (`Visit::debt`). If not, it goes without a link for as long as saves the difference. So its links change only near the fault, and it ends when the others of its mark do. The checker is unchanged.

**Wrong guess.** That the check could not be met, since the cap on bytes, the timetable and the handshakes cannot all hold. Time is still lost, but it need not be the last.

**Cost.** Once the slack was used, each change of guard on `pocket` left about 30 s on the steady lane, which has no usher. That became [B2361](b2361-a-paused-visit-is-slow.md).

**Test.** `visits::timetable::b1882_…`, which was the expected failure. Until B2361 was fixed, it looked for the visit two marks after the last kill, and not one.
