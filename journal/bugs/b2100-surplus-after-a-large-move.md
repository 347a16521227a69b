# B2100: surplus copies stay after a large move (open)

**Found by** a model, in the simulator, when one more idle task in each server changed the order of events.

**How it showed.** `repair::uneven::what_0_6_left_on_the_largest_tenth_…` ended with 1,748 copies for 1,728. Every rightful holder had its copy. The 20 others stayed for 13 minutes, and 18 beyond that. No server was dropped or blamed.

**Cause, by reading only.** A survey that meets a block in mid-move takes it for short, and offers it to a fallback. If that happens twice, `Returns` keeps the copy for a day.

**Test.** None of its own. That task was merged with another, which brought the old order back. So the test passes, and can fail again when the order changes.
