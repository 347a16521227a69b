# A bound on ring points that follows the fleet (B1002)

**Problem.** P3 counts servers, and the ring counted disks. A stripe is lost with nine of its 24 blocks, so if a tenth has the share *s* of the ring, it destroys about 1.3 million × *s*^27 of the stripes. That is nothing at 23%, and much at 50%.

## Options

`cargo run --release -p shelf-net --example largest_tenth` places 20,000 stripes with the real ring on 3,000 servers, of which 2,000 are holders. It runs no servers. The raider takes the worst of eleven runs of 300 holders, in order of size.
"Disk used" is the share of all that publishes could fill, when full holders have two fifths of the ring.

| Fleet | Rule | Disk used | Blocks lost | Stripes lost, of 20,000 | By calculation |
|---|---|---|---|---|---|
| All 500 GB | None | 98% | 0.35% | 0 | 1e-16 |
| All 500 GB | As a zone | 98% | 0.35% | 0 | 1e-16 |
| All 500 GB | Twice the median | 98% | 0.35% | 0 | 1e-16 |
| All 500 GB | **The bound** | 98% | 0.35% | 0 | 1e-16 |
| 250 to 1,000 GB | None | 98% | 1.54% | 0 | 5e-11 |
| 250 to 1,000 GB | As a zone | 98% | 1.01% | 0 | 1e-12 |
| 250 to 1,000 GB | Twice the median | 98% | 1.54% | 0 | 5e-11 |
| 250 to 1,000 GB | **The bound** | 95% | 1.07% | 0 | 2e-12 |
| 11 to 500 GB | None | 97% | 8.77% | 1 | 1e-4 |
| 11 to 500 GB | As a zone | 95% | 3.71% | 0 | 1e-7 |
| 11 to 500 GB | Twice the median | 67% | 1.94% | 0 | 4e-10 |
| 11 to 500 GB | **The bound** | 55% | 1.22% | 0 | 7e-12 |
| 300 of 500 GB, the rest 11 | None | 98% | 70.81% | 19994 | 1e0 |
| 300 of 500 GB, the rest 11 | As a zone | 97% | 16.64% | 222 | 1e-2 |
| 300 of 500 GB, the rest 11 | Twice the median | 14% | 1.71% | 0 | 1e-10 |
| 300 of 500 GB, the rest 11 | **The bound** | 13% | 0.99% | 0 | 1e-12 |
| 600 of 500 GB, the rest 11 | None | 98% | 10.78% | 13 | 6e-4 |
| 600 of 500 GB, the rest 11 | As a zone | 94% | 11.10% | 15 | 7e-4 |
| 600 of 500 GB, the rest 11 | Twice the median | 9% | 1.31% | 0 | 1e-11 |
| 600 of 500 GB, the rest 11 | **The bound** | 9% | 1.31% | 0 | 1e-11 |
| 1,400 of 500 GB, the rest 11 | None | 98% | 0.97% | 0 | 9e-13 |
| 1,400 of 500 GB, the rest 11 | As a zone | 98% | 0.95% | 0 | 7e-13 |
| 1,400 of 500 GB, the rest 11 | Twice the median | 98% | 0.97% | 0 | 9e-13 |
| 1,400 of 500 GB, the rest 11 | **The bound** | 98% | 0.97% | 0 | 9e-13 |

- **The largest tenth as a zone** costs almost no room by this measure, and is not safe. A raider takes a slightly different tenth, and often all 20 candidates of a block are large.
- **Twice the median** is close in these fleets, but promises nothing: it ignores the share of guards, and jumps 25-fold when large disks become the majority.
- **The bound** is the highest, in steps of about a tenth, at which the worst split of a tenth over the two houses has every copy of at most one block in 80. Its price is room: a few large disks among many small ones add little.
- Stewards could lower the points in the roster, which 0.6 would follow too. By reasoning only: each admission could then need a vote on hundreds of rows, and files would be unsafe until people had given it.

## What the bound alone would have missed

These were found by reasoning before the first run.

- **Overflow.** Small holders fill first, and all that they turn away would land on the large ones. So a holder offers publishes only the part of its disk that its points stand for. The network is also full sooner, and both courier and client refuse a stripe that the largest tenth would destroy.
- **Old blocks would look short.** Their three holders may be none of the new candidates, so each would take itself for the last, and fill the small holders' reserves. The old ring's candidates therefore stay fallbacks, and its holders are asked before a block counts as short.
- **0.6 would move blocks back,** without end. So a block stays while any of its old or new holders refuses the new call `AskExposure`.
- **Reads.** Holders list displaced copies by the old ring, as 0.6 does. So a courier of either version finds a block wherever it lies.

## Cost

- Room, as above. Servers and clients of a bounded fleet lay out both rings.
- During the upgrade of a bounded fleet, a publish can fail unless its client and courier run the same version.
- A fleet with more data than the bound allows stays unsafe, and takes no publish, until it has more room. `steward status` fails meanwhile.
- The last stripes of a nearly full fleet go to the three fifths of the ring that are open. By calculation the worst tenth then destroys up to one in 100,000 of those, unless it is exactly the largest.
