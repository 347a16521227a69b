# A raid's work follows a holder's blocks, not the fleet

**The problem.** Every holder listed the ranges of every holder that left or was wiped. A tenth is ever more servers, so that was 30% of a raid's processor time among 750, and would have filled one machine at 3,000.

## What grew

`cargo run -p shelf-sim --example raid_work` counts calls by kind, and reading found the rest.

| Work of one holder | Grew with | Now |
|---|---|---|
| Listing each lost holder's ranges | The tenth | It asks of each of its own segments whether a lost holder is there (`repair/footprint.rs`) |
| Finding where three were lost | The tenth | It asks that of each block's next column. If it has over 2,048 blocks for each lost holder, listing is cheaper, and it does that first |
| Adding up an operator's share, at each offer of a spare copy | The fleet | Once for each roster |
| Asking each wiped holder whether it was emptied | The tenth | That one says so, on the connection that it has just opened |
| Being told by each wiped holder | The tenth | The stewards pass the reports on: see the end |

## Figures

Millions of instructions to judge the loss of a tenth, by callgrind, in a development build (`losses::tests::the_work_of_judging_a_lost_tenth`). The old figure is the listing alone, without the sort and the search that followed.

| | 250 servers | 3,000 | Ratio |
|---|--:|--:|--:|
| Before, any store | 158 | 2,043 | 13 |
| 64 blocks, as in a test fleet | 4 | 10 | 2.5 |
| 10,000 blocks | 479 | 618 | 1.3 |
| 11 million blocks | 7,110 | 13,377 | 1.9 |

So a small store's work falls 200 times at 3,000. What still grows there is copying the list of who is present. A full disk lists ranges as before. About 6,500 of its figures are one look-up for each block, which the old search made too.
A middling store in a small fleet does more than the old listing, since it also asks about each of its own segments.

**The mark of 1.3 times for a server's whole processor time is not shown here.** That takes real processes, for the handshakes. The simulator's own time is mostly its allocator's: 750 servers took over nine minutes.

## What failed

The first version (9787aad0) asked about every block of a large store too, within the lost holders' ranges. Its ratio was 1.2 at 100,000 blocks, but a full disk took 17 s, and takes 2.3 s now. That would have met the mark by making real servers slower.

## What it costs

A loss now keeps its rings alive for an hour, and not its ranges. At most eight losses are kept apart. Beyond that the two closest are joined, and a holder that came and went between them is left to the scrub.

## Wiped holders tell the stewards

Each wiped holder still dialled every other: 2,000 handshakes for it, and 200 for each survivor of a tenth.

| Option | Verdict |
|---|---|
| Tell only co-holders | A block with no copy has none, and givers must count the lost keepers |
| Signed notices that holders gossip | Each round of news is three more handshakes, and a twentieth of the holders miss it |
| **Stewards pass the reports on with their next probe** | Chosen (`repair/announcing.rs`). They have the connections already |

A holder believes a majority, so one steward can neither start surveys nor have givers run ahead. The wiped holder dials everyone as before unless every steward takes its report, and in a fleet of up to 100.
Among 120 simulated servers, six wiped holders now make no such call, and their blocks are back in under 2 s either way (`refilling::in_a_large_fleet_…`).

**Cost.** The news waits for a probe, up to 30 s among 3,000. If most stewards restart in that time it is lost. The wiped holder's first sweep then finds its co-holders in 16 minutes, and a block with no copy waits for the scrub.
With real disks every pair shares blocks, so those handshakes are only put off until the first offer.

## The mark, on real processes: missed

`growth.py raid 250 3000`, three runs of a release build of 033e25f4, on 32 cores that ran nothing else, with the stores in memory. Each figure is a survivor's mean processor time over a minute, in ms a second.

| | Among 250 | Among 3,000 | Ratio, run by run (mark: 1.3) |
|---|---|---|---|
| Idle | 1.20, 1.40, 1.29 | 1.04, 1.10, 1.05 | 0.87, 0.79, 0.81 |
| A tenth killed | 2.13, 2.48, 2.10 | 3.56, 4.39, 3.42 | **1.67, 1.77, 1.63** |
| They come back wiped | 1.74, 1.96, 1.81 | 5.93, 2.84, 2.81 | **3.41, 1.45, 1.55** |

So twelve times the servers cost each about 1.7 times as much, where the extrapolation for 0.7 was 3. 0.7 was not run this way. Less the idle rate, a kill costs a server 50 to 65 ms among 250, and 140 to 200 ms among 3,000.

**The cause was not traced,** since no profile was taken. Two things are known to differ. Every server still makes its roster anew at each change, in time that follows the fleet. And 3,000 servers crowd the one machine, which makes the same work dearer: the load ended at 2 to 4 among 250, and at 425, 82 and 63 among 3,000.
In the first run the virtual machine also waited 322 core-seconds for its host, against 92 and 31. The next step is a profile of one holder in each fleet, by instructions and not by time.
