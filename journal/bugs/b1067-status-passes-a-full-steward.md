# B1067: `steward status` passed while a steward's disk was full

**Found by** the operators' tester, a model. The steward lacked 40 passes, and every status exited 0.

**Cause.** Status asked only whether a steward answered and had once caught up.

**Fix.** Each steward is asked whether it can work. It writes to its disk to find out, and says whether it has the handed-over tables and the draws. A steward that is pledged to an unfinished change is named too.

**Tests.** `founding::every_status_fails_while_a_steward_cannot_save`.
