# B3740: a guard's purses earn more than its plan

**Found by** `fleet_month`, in which calls send all that they may: the fullest plan was 101% used.

**Cause,** from the code and by calculation. A guard's links earn 90% of the steady rate. `Limits::call_rate` counts at most 70% as taken by lanes, so its calls earn 27.5% and not 7.5%.

**Harm.** The count of packets still holds the plan. A guard whose calls stayed that busy would reach that count, and go quiet. Guards make few calls.

**Fix.** Calls earn only what the links' income leaves.

**Test.** `savings::tests::b3740_no_house_earns_more_than_its_plan`. Before, a guard earned 117.5% of its steady rate.
