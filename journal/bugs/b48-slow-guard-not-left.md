# B48 and K37: a guard that answers, and cannot carry the lane, was never left

**Found by** the links tester, a model. With a guard's line 10% short of the link, 500 KB took over 100 s in place of 17. K37, a guard that says "no room" to every run, was known from [leaving-guards](../leaving-guards.md).

**Cause.** A guard was judged by gaps between its batches and by failed paths. A narrow line causes neither: its queue grows, the delay closes the circuits' windows, and padding keeps the queue full.
A path that lacks room does not count as failed.

**Fix.** `carrier/throughput.rs` counts an active link's bytes and cells, which are the same busy or idle. A guard is unfit if its batches keep falling behind and also lack cells, or if no cell comes for two periods while servers say "no room".
Middles cannot cause the first sign, and a guard that only skips ticks does not cause the second. An unfit guard gives way to a warm one that is not unfit, and gets no place back for 30 minutes.

**Wrong at first.** Two periods in a row with under half of the cells came too late. Each new circuit takes the queue for its shortest round trip, so the rate recovers for a while.
And the load tester, a model, found that a client shut out of a full network changed guard every five seconds: a full guard refuses the lane, so it is never marked unfit. Those are now passed over too.

**Cost.** A client whose own line is too narrow, or that a full network shuts out, changes guard twice in vain, among the three that it is linked to already.
`guard_changes` counts a narrow line as `silent`. A guard whose line is short only towards it is not noticed.

**Tests.** `guard_changes::a_guard_whose_line_cannot_carry_the_lane_is_left_and_not_soon_tried_again` and `a_guard_that_has_no_room_for_any_circuit_to_run_is_left`.
