# B3460: P4 is not shown at a real plan's ratio of port to steady rate (open)

With 20 TB a month and 1 Gbit/s, the port is 55 times the steady rate. Scaled down to the simulator, a tenth then heals in 160 to 170 s, where P4 allows 120. At 14 times it heals in time ([purses](../purses.md)).

The scaled steady rate is 5 KB/s. Probes and the roster do not shrink with the blocks, and may use it up. That is a guess, and was not traced. `known_bug_b3460_…` holds the case.

**To try.** Count the calls' bytes in that test, or scale the blocks up tenfold.
