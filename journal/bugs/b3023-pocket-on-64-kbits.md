# B3023: on 64 kbit/s, one `pocket` client failed a fetch after its visit (not shown again)

**Found by** a model tester, in one client of six and one run of two, on an overloaded machine.

**Run again** with the same script, on real processes at a load of about 50 on 32 cores. All six clients fetched without a failure from 480 to 860 s, across the end of their visits. That is one run, and nothing was changed for it.

**A lead.** A change of guard opens an active link and two warm ones, which by calculation want 11 KB/s of the line's 8 for a few seconds. One stall could so cause the next.
In the simulator a visitor never gets online on such a line if its queue has no limit, and keeps the bytes of connections that have closed. No real line does both, and the simulator has none that drops packets, so that shows nothing.
