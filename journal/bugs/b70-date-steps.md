# B70: steps of the date started fast starts without limit

**Found by** the links tester, a model: ten steps of a day gave 11 fast starts to a client that never lost its link.

**Cause.** Absence was judged by the date alone, and any change of day cleared the ration.

**Fix.** A running client reads the date once, and counts on from there with its timers and the time that the machine has slept. Timers alone would miss a laptop's sleep on Linux and macOS,
and that is the commonest absence. Only a later day clears the ration.

**What is left.** Between two runs the date is all that a client has, so a step while it is stopped can still pass for an absence. A real suspend was not tried, and a paused virtual machine whose clocks all stop gets no fast start.

**Test.** `fast_start::waits::no_step_of_the_date_starts_a_fast_start`.
