# B2203: reads stall after a large growth on narrow ports

**Found by** a model tester, on real processes. Twelve servers with 1 Mbit/s grew to 60, and 300 KB then took 124 s in place of 11.

**The first guess.** In the simulator the founders send 54 MB in a minute, which is all that they can, and 600 KB does not arrive. Eleven reads made 1,600 requests. Many blocks lie with candidates of a deep rank, which a courier asks only after a rebuild has failed, and each rebuild asks the same founders for 16 more.

**Tried, and not kept.**

| Change | Founders sent in 60 s | The file |
|---|---|---|
| None | 54 to 56 MB | Did not come |
| Holders of displaced copies are asked in turn, and waited for like rightful ones | 54 to 55 MB | Did not come |
| Also the deep ranks before a rebuild, if all rightful holders lack the block and some report displaced copies | 54 to 55 MB | Did not come |

The second may never have applied: nobody checked that the reports get through full ports in their 2 s. Nor was the scene run with no growth in the simulator.

## The cause was repair

With no growth the scene took 19 s. With the growth and **no reader,** founders read 4,372 blocks in a minute. Counting calls by kind showed 18,623 `Get`s from repair, of which 15,667 failed.

Holders check that the next column of each block exists. One that has yet to move is with none of its candidates, and another server's word was not believed, so it had to send the whole block. That is outside repair's cap. Once ports were full, blocks that did not come in time were decoded, from 16 more.

**Fix** (`repair/jobs/outliers.rs`). While the fleet grows, two of a block's holders from before are believed, as two rightful ones are.

| Simulated, one seed | 600 KB | Blocks that founders served | Repair's `Get`s |
|---|---|---|---|
| No growth | 19 s | 90 | Not counted |
| Before | Did not come in 60 s | 3,981 | 18,623 |
| **With the fix** | 21 s | 268 | 0 |
| And couriers ask former holders in turn, not at once (not kept) | 20 s | 96 | 0 |

The last row is the second of the changes above. It does save two thirds of the founders' reads, and is worth another try with many readers.

**Cost.** Two lying founders can hide a lost block until the growth has settled, as they could before it.

**Left.** A fleet that grows by enlarging disks has no former holders, and still has such blocks sent. The find was not run again on real processes.

**Tests.** `repair::growth::b2203_…` (two). The first was the expected failure.
