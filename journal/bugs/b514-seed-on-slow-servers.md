# B514: `steward seed` failed on slow servers, with a wrong cause

**Cause.** It joined on `newsroom`, 8 MiB/s, which a server of 40 Mbit/s cannot grant. After a minute it asked whether the servers were up.

**Fix.** It joins on `desk`. Couriers make the stripes, so the lane carries only receipts. A client that is refused its lane says so, and names the lane.

**Turned down.** Choosing the lane from the roster's bandwidths, which is a second rule beside the servers' own. Trying lanes in turn costs a minute each.

**Shown** on 12 real servers of 40 Mbit/s, on a busy machine: 20 stripes took 6 s, and `--lane newsroom` failed after 60 s with the true cause. There is no test in the suite.
