# B102: before the switch-over, one publish that was too big filled the network

**Found by** the upgrade tester, a model. In a fleet that was half on 0.3, 20 MB went up where 6 fitted, and failed after up to 144 s. The upgrade's restarts then made the remains permanent.

**Cause.** A 0.3 courier cannot give the holders' signed room, and the client took "cannot ask" for "ample". It therefore also abandoned nothing.

**Fix.** Until the switch-over the client asks with the `Room` errand, which both versions answer, and believes "full" when other couriers agree. It abandons its uploads if it fails.

**Cost.** Until then, couriers' unsigned word can refuse a publish, as in 0.3, and one circuit carries a steady run of requests for room.

**Test.** Simulator: `room::a_file_that_cannot_fit_is_refused_before_the_switch_over_too`.
