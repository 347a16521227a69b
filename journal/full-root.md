# Where a fast start's seconds go

**Problem.** A megabyte took 2.4 s against an aim of 1.7, and ten feeds' stories 11 to 14 s against 8. The journal blamed cold connections to holders. That was a guess, and it was wrong:
a small fleet keeps all of them open. So we logged every request of real clients behind `wide_area`, at 80 ms.

## A megabyte

| From asking | |
|---|---|
| 0.72 s | The first block of the root. A circuit's round trip is 0.48 s, of which half is waiting for ticks, and a holder adds the rest |
| 0.82 s | The head, and all of the root's 129 KiB. The lane now idles |
| 1.52 s | The first block of the other stacks |
| 2.52 s | The last byte |

Nothing can be asked of the other stacks before the head has come, so the root must last for a round trip. Two changes were built behind switches, and run on one network of 30 servers.
The machine was busy, but these waits are bound by delay and rate. Each cell has six files of 1 MiB and eight of 0.5 to 3 MB, all new.

| | 1 MiB: median, worst | Other sizes: mean wait beyond size ÷ rate |
|---|---|---|
| A root of 128 KiB, as in 0.3 | 2.40, 2.49 s | 1.09 s |
| And the head asked for by itself, on its own flow | 2.33, 2.55 s | 1.02 s |
| **A full root** | 1.98, 2.05 s | 0.89 s |
| And the head by itself | 1.90, 2.12 s | 0.97 s |

The separate head gained less than the runs differ, and makes a second courier load three more blocks, so it was not kept.
A size of exactly 1 MiB was the old cut's worst case, so other sizes gain only half as much. Files that were published before gain nothing.

The root is uploaded last, so a publish takes longer. A file is read far more often than it is published.
A root that was filled to the last byte made a cold publish of 1,000,000 bytes miss its test's 7 s by 0.14 s, for a gain of 0.04 s in a fetch. So the root now takes 480 KiB.

On a quiet 32-core machine at 80 ms, `db34344` and `b0e9b31` ran alternately, three times each. Each figure is the range of the runs' medians of three new files, in seconds.

| Bytes | Fetch in a fast start: before | After | Publish on `desk`: before | After |
|---|---|---|---|---|
| 20,000 | 0.69 to 0.85 | 0.64 to 0.70 | 4.8 to 5.7 | 5.1 to 5.6 |
| 700,000 | 1.85 to 1.99 | 1.48 to 1.61 | 8.5 to 10.0 | 9.2 to 9.8 |
| 1 MiB | 2.29 to 2.40 | 1.94 to 2.00 | 10.1 to 10.8 | 11.4 to 11.8 |
| 1,850,000 | 3.00 to 3.06 | 2.75 to 3.03 | 12.1 to 15.5 | 13.4 to 14.6 |
| 5 MiB | 7.16 to 7.34 | 6.70 to 6.78 | 27.3 to 28.2 | 28.3 to 28.9 |

In the same runs, [parcels](slow-uploads.md) took a publish of 100 KB on `reader` from 137 to 138 s down to 60 to 61 s.

Checkpoints of versions 1 and 2 keep the old cut, or their last loads would be paid for again. The old pinned key shows that this cut has not moved.

What is left is one round trip and 1.2 s on the wire. The aim of 1.7 s needs a higher rate than 220 MB for three minutes allows, or shorter ticks at every hop.

## Ten feeds

`client start` returns after 2.3 s, and the first feed circuits ended from 2.6 s on. So three feeds waited for later turns. Six new homes in each row, with random tens of 30 feeds:

| | Titles, median | Stories, mean |
|---|---|---|
| As it was | 4.95 s | 11.7 s |
| **The first turns end 1.5 s later** | 4.25 s | 11.4 s |
| And slices of 8 KB, none asked too late to arrive | 4.1 s | 11.3 s |
| The same with slices of 5 KB | 4.15 s | 11.3 s |
| 2 s later, with the 8 KB slices and a longer queue | 4.0 s | 10.7 s |

We expected the slices to matter, since requests died with their circuits. They did not, and were not kept. A circuit serves one feed, so a feed's last 4 KB use up a whole turn.
Ten feeds take about 23 circuits, and 2.5 come each second. Only more circuits, or two feeds on one, would reach 8 s. The first costs handshakes, and R20 forbids the second.
A shift of 2 s would cost a returning reader with many feeds 0.8 s, by calculation, so we took 1.5.

## Against 0.3

Version 0.5's `scripts/first_minutes.py --servers 30` behind `wide_area`, alternately on a quiet 32-core machine. Medians of five readers in each of three runs, and the worst of all, in seconds.

| | `7c3ef2f` | `c41742b` |
|---|---|---|
| 1 MiB by key | 32.76, 32.75, 32.75 (33.1) | 1.99, 2.10, 2.00 (2.48) |
| Titles of 10 feeds | 142.4, 144.4, 147.3 (150.6) | 3.95, 3.96, 3.99 (4.24) |
| Their stories | 148.2, 147.9, 150.9 (154.3) | 11.6, 10.2, 11.7 (12.4) |

So a megabyte is 16 times faster, titles 36 times and stories 13 times.
