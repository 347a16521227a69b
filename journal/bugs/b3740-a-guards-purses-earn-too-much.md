# B3740: a guard's purses earn more than its plan (open)

**Found by** `fleet_month`, in which calls send all that they may: the fullest plan was 101% used.

**Cause,** from the code and by calculation. A guard's links earn 90% of the steady rate. `Limits::call_rate` counts at most 70% as taken by lanes, so its calls earn 27.5% and not 7.5%.

**Harm.** The count of packets still holds the plan. A guard whose calls stayed that busy would reach that count, and go quiet. Guards make few calls.

**A likely fix,** not tried: in `Purses::settle`, give calls only what the links' income leaves.
