# B2203: reads stall after a large growth on narrow ports (open)

**Found by** a model tester, on real processes. Twelve servers with 1 Mbit/s grew to 60, and 300 KB then took 124 s in place of 11.

**Cause, in part.** In the simulator the founders send 54 MB in a minute, which is all that they can, and 600 KB does not arrive. Eleven reads made 1,600 requests. Many blocks lie with candidates of a deep rank, which a courier asks only after a rebuild has failed, and each rebuild asks the same founders for 16 more.

**Tried, and not kept.**

| Change | Founders sent in 60 s | The file |
|---|---|---|
| None | 54 to 56 MB | Did not come |
| Holders of displaced copies are asked in turn, and waited for like rightful ones | 54 to 55 MB | Did not come |
| Also the deep ranks before a rebuild, if all rightful holders lack the block and some report displaced copies | 54 to 55 MB | Did not come |

The second may never have applied: nobody checked that the reports get through full ports in their 2 s. Nor was the scene run with no growth in the simulator.

**Test.** `repair::growth::known_bug_b2203_…`.
