# Reading ahead in place of padding

**Problem.** A search of 1,000 files with ten snippets took 7 to 8 s, though it moved 300 KB on a lane of 864 KiB/s. It was eight dependent round trips, and the lane carried padding for 95% of them.
Opening even a memo on the page took two. All figures are medians from the simulator, with 80 ms round trips, 60 servers, and 10 to 16 new visitors in each cell:
`cargo test -p shelf-reading --test calls waits::table -- --ignored --nocapture`. It makes the page's calls. The commands and the SDK open a key through the same function.

## Options

| Option | Outcome |
|---|---|
| The couriers' idle class, which randomizers use | Not built. A reader who wants a block that is on its way must join that read, and its own later reads would then starve it. It would also tell couriers which reads are guesses |
| **Ordinary reads, sent only while the client waits for less than a round trip's bytes** | Kept. Joining is safe, and a courier's queue is nearly empty when a real read comes |
| A file's place beside its path in the index | Not built. It saves the list's round trips in large leaks, but every edition would change every leaf of paths |
| A cache for the whole client | Not built. What was read would stay in memory after its item was closed |

The root stack goes first, with the head. It starts with the top nodes, and ends with the list, the index's root and its paths, or with a zip's directory. So it alone removes four or five round trips.
Then come up to 2 MiB more: the start of a file, or the parts of a folder or zip of which half would fit.

## What it gains by itself

At 864 KiB/s, before the usher's cushion went, so a round trip took 0.87 s.

| Seconds from the key | Before | After | After 4 s of thought: before | After |
|---|---|---|---|---|
| Download 10 KB | 1.68 | 0.84 | 0.90 | 0 |
| 200 KB | 1.90 | 1.05 | 1.10 | 0 |
| 700 KB | 2.50 | 1.96 | 1.65 | 0 |
| 1.9 MB | 3.88 | 3.33 | 3.05 | 0 |
| Search 1,000 files, with ten snippets | 7.11 | 3.51 | 6.17 | 1.16 |
| List a subfolder | 1.69 | 0.89 | | |
| One member of a zip of 1.2 MB | 2.59 | 1.71 | 0.94 | 0 |
| Of 18 MB | 5.29 | 2.30 | 1.80 | 0.90 |

With a round trip of 0.62 s, the search takes 2.8 s. So does one of 4,000 files, to which nothing was tuned (7.2 before), and listing there takes 0.69 (2.52).
After the burst, at 300 KiB/s, it takes **4.0 s**, with a p90 of 4.4, and 3.75 on a seed that we had not used. The limit there is about 3.4: three round trips, and 1.5 s for 450 KB, since each snippet needs a whole compressed piece.

A slow lane makes no guess, but gets a whole publication with its head if that takes under 4 s. That took 12 KB from 6.2 to 5.0 s on `pocket`, and from 1.7 to 1.1 on `reader`, in one try each.

## Wrong guesses

- We read the root backwards, since its end matters most. But its front has the nodes above the index. Taking the first column first cut that 4.0 from 4.5 s.
- The window was a generous round trip, 0.95 s. Once the true one fell to 0.62, another fetch waited 0.85 s longer across a step down. Guesses now fill 65% of it.
- Pieces that the reader had fetched itself were skipped and not kept, so a look at a file's first bytes cost a round trip later.

## What couriers see, and what holders pay

`ahead::what_couriers_see`: a reader opens a key, thinks for 8 s, and reads. Means of eight, mostly at 300 KiB/s. Each pair is without and with reading ahead. Holders send about three times the bytes.

| | Couriers that see the publication | For how long, s | KB | The choice within it causes a read |
|---|---|---|---|---|
| 200 KB, read | 3.2, 2.2 | 8.9, 0.2 | 221, 204 | Always, never |
| 1.5 MB, read | 5.2, 4.9 | 12.6, 5.2 | 1,617, 1,571 | Always, never |
| One member of a zip of 1.2 MB | 4.0, 4.5 | 9.4, 4.4 | 58, 1,284 | Always, never |
| One file of 150 | 4.4, 4.2 | 9.3, 4.6 | 27, 1,414 | Always, never |
| One file of 1,000 | 4.2, **6.5** | 10.2, 9.1 | 53, **2,341** | Always |
| 5 MB, opened and left | 2.0, **5.6** | 0, **6.8** | 7, **2,482** | |

So in a small publication couriers no longer learn what was chosen, or when. But a key that is only opened reaches a spying tenth of the couriers 45% of the time, not 19% (calculated from those counts).
It is also more likely to span a step. That is why a guess ends after 8 s, and why slow lanes, where 2 MB would take a minute, make none. The time of asking, which the crowd's games score, is unchanged, and so are the links.
A story that has not arrived is not read ahead in, so its courier can tell that the reader follows a feed that lists it. The worst case for holders is 7.5 MB for each key that is opened, where a mean visit costs servers 330.

## A megabyte's second round trip stays

The key names 480 KiB, which lasts 0.56 s at 864 KiB/s. So the lane runs dry for a round trip less that: 0.34 s before, and 0.15 s now (1 MiB takes 1.99 s, against a limit of 1.83). Real processes have longer round trips.
At 300 KiB/s the root lasts 1.6 s, and there is no gap: 1 MiB takes 4.10 s against 4.03. So only a visit's first 10 to 30 s can gain.

- A key that names two stacks has 375 characters, not 220.
- The courier could follow a link: 100 bytes between a root's head and its pieces, which old readers would pass over, and an errand with the link's own cipher key. That costs one round trip to holders.
  It helps only new files, adds to the stored format and to checkpoints, and must blame no courier for a link that the publisher forged. We did not build it.
