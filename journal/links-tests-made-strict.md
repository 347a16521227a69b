# Three checks of the links that 0.6 had loosened

**The planted `SlowReads`.** Its first trigger, 15 s into the run, is back as `SlowReadsLater`, and is caught on three seeds of three. Its old miss could not be repeated. A fetch that only meets slow holders can still end in time, in 8 to 37 s, so a story with few fetches may miss it.

**P6's excuse for warm links.** `scenarios::the_moment_for_warm_links_…` doctors a real record at that moment: the active link goes warm, or a warm one active. The old excuse lets the first through.

**A megabyte with a frozen guard in 5 s** could not be restored, and is now B1911. Over 12 seeds:

| | Under 5 s | Range |
|---|---|---|
| As it is | 0 | 5.00 to 5.29 s |
| No time to catch up, once a newly dialled guard has answered | 7 | 4.88 to 6.14 s |
| And the visit looks for a new guard every 5 ms, not 40 | 9 | 4.85 to 6.05 s |

The visit asks the next guard 0.9 s after the freeze, and has tails 1.8 s later, after three handshakes in a row. Neither change was kept, since a limit of 5 s would fail now and then.
