# A holder of 11 million blocks

**Problem (B770).** A search for blocks with no copy needs each block's next column. That was only in the labels and in memory, so after a restart it read 11 million labels: 12 minutes on an SSD, and 20 hours on a spinning disk (calculated).
Spare copies had also brought a second table of 8 bytes a slot.

**Roofline.** 500 GB is 13.55 million slots. A start must read a table of 108 MB and sort 11 million positions, which is under a second. Memory needs 8 bytes a slot for the table, 4 for the hint and 4 for the order or the free list: 217 MB. A search needs 54 MB of hints.

## Where the hints go

| Option | Why not |
|---|---|
| Work them out from the position | A position is a hash of the stripe's name and column |
| A wider table | Every old store needs a migration that moves blocks, and a full one has no room for it |
| A file of their own | `capacity` is all spoken for, and each tool that copies, wipes or audits a store would have to know it |
| The first free slot of each run | It needs no move, but the blocks before it would be known to predate the upgrade |
| Fixed slots that a block may take when no other is free | Such a block would be known to have come last |
| **Fixed slots, which the table calls free** | Chosen. It costs one slot in 9,144, and a third page written for each block |

[An earlier entry](repair.md) feared that lazy writes would show which blocks are recent. So a page is written with its table page, and never with a gap.
Its key is derived from the table's entries. That leaves no state to keep in step: after a crash, a resize or a run of 0.5, an outdated page is noise, and is made again.
Hints are read after the start, since their 1,483 seeks would take 12 s on a spinning disk.

## Measured

The `restart` example, release build, on a calm virtual machine of 32 cores. It now fills the store from a made-up disk, which ends B524. 0.5 was not run beside it.

| | `75GB 1620000`, real | `500GB 11000000 --sparse` |
|---|---|---|
| Reads to make all hints, which each search after a start needed before | 1,620,762 | 11,005,119 |
| Search of a thousandth of the ring after a start: reads, of which matches | 1,896; 1,674 | 12,539; 11,056 |
| Its time | 0.18 s | 0.50 s |
| Serving after a kill, five times | 0.31 to 0.48 s | 1.04 to 1.23 s |
| Peak memory by then | 59 MB | 244 MB |

By calculation, sharing the table with the spare copies saves 95 MB, and sorting the ring in eighths saves 154 MB at the peak of a start.

A spare copy takes 43 bytes, from starts of a debug build with 120,000 and 600,000. So the 2.45 million that fit beside those blocks bring it to about 350 MB, or 370 with what else grew in those runs.

A full repair queue and a courier's cache of 256 MiB come on top, and were not measured here.

## Left

- After an upgrade or a resize, every label is read once, in the background. A search in that time is as slow as before.
- A store of 0.5 with no free slot gets its hints only at a start after room is freed.
- Each start still reads the label of every free slot, to find spare copies. Nothing that is saved waits for that.

## Repair at this size

The old runs let a holder move its data in 7,200 s, which was 270 GB at 300 Mbit/s. But 11 million blocks with a quarter of 1 Gbit/s take 11,500 s.
So the floor for a tenth of the holders is 300 + 11,500 / 9 = 1,578 s, and **1,500 s cannot be met.** It would take 27% of the port with a perfect schedule, and full lanes leave 30% for repair and all reads.

| 60 servers, at that pace | Floor | Took | Copies written for each that was missing |
|---|---|---|---|
| Two of each house, real processes, three `desk` readers and a reporter | 1,562 s | 1,622 s | 1.00 |
| Six at random, of which three held blocks (simulator) | 1,255 s | 1,540 s | 1.02 |
| Six holders, two seeds (simulator) | 2,290 and 2,350 s | 3,070 and 3,290 s | 1.22 and 1.26 |

The last row passes P4 whatever the schedule. It runs within 5% of the caps until 30 minutes after the grace period. Then copies begin to be written twice, probably because sources pass over honest receivers' overdue promises. That is not mended.
No run had full lanes beside it.
