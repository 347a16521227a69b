# B1562: former steward is no help (open)

**Found by** a model tester, on real processes.

**How it shows.** After a steward is replaced while another is down, starting the former one again does not bring tokens back.

**Cause, from reading.** A steward with no seat never counts as caught up.

No fix has been tried, and it has no test yet.
