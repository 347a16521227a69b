# B5471: publishes fail in a rush, long before fetches do (open)

**Found by** a model, [pushing a rush](../pushing-a-rush.md) on 60 real servers with unequal ports and plans.

**How it shows.** At twice the weekly rush, after a raid, publishes of 10 to 100 KB on `desk` end with "too few servers gave receipts". That machine was up to 95% busy, and no fetch had failed. Before B5025's fix, when the same crowd had almost no visits, none of 12 publishes failed. No key is returned, so nothing is lost.

**Likely cause, not traced.** Only two couriers of that fleet were listed as fast enough to store, since `can_store` goes by the steady rate. Both were full of steady lanes, to which `desk` gives way, and full lanes leave calls only 27.5% of a port.
A fleet of full size has more such couriers, but they are the same ones that a rush fills first.

**To try.** Let a courier that bursts store, and draw a steady path's later couriers as [a visit's](../a-rush-on-savings.md) are.

**Test.** None.
