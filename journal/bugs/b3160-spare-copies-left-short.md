# B3160 to B3162: spare copies that are left short, or found late (B3162 is fixed)

**Found by** their author, a model, by reading and by the full-size test. The first two came with [the timetable](../spare-copies-by-timetable.md), and what is left of them is in `raids::open_bugs`.

- **B3160.** Only a block's first save gives its copies, from a queue in memory. A holder that restarts after the upload and before the gift leaves that copy out until its next turn, up to 27 days later. If all three do, the block has none for up to nine days.
  Restarts after the queue has drained, at 50 Mbit/s for each holder, change nothing.
- **B3161.** A label may not name its giver (R14), so a keeper that restarts gives each operator a fresh share. With weekly restarts, a tenth of the holders that give invented blocks all the time would take about a fifth of the slots, and leave a full fleet 1.4 copies of a block (calculated).
  A count for each operator and round in the bookmark would close it, if there were room for one.
- **B3162.** `b1800_unread_files_outlast_the_worst_tenth_of_3000_full_servers` fails: 20 MB did not come in 60 s. How late it was is not known.
  The same raid with 1,200 servers, 60 spies and 125 more took 49 s. Its trace shows enough copies, and that each of two wholly taken stripes stalled the fetch for 12 s, one after the other, since the reader reaches the second only after the first. A fleet of 3,000 needs one or two more waves of 3 s for each search.
  Two changes narrowed it, and **it stays open**:

  | Change | What it gains by itself |
  |---|---|
  | A visit takes reads that have stalled for a round trip out of its window, up to a stack on each tail | Two stacks that each stall for 12 s cost 6 MB at 300 KiB/s 5.8 s, not 21.1 (`visits::holders`). Our first version released a read only when it was asked again, and gained nothing |
  | A search asks a twelfth of the holders, and at the first block as many as the missing columns need | About 3 s for a whole stripe among 3,000 servers, by calculation. It was not timed alone |

  With both, a tenth of 1,200 servers left 20 MB at 42 s. Among 3,000 the test failed once more, and a traced run of a later build took 58.5 s.
  In that one nothing came for 13 s, and then no stall stopped the fetch. But the burst ended at 30 s with 7.5 MB to go, and for 10 s it had one tail of two.
  Since visits have a short burst, 20 MB takes up to about 55 s with no raid at all, by calculation. So this size is at the edge of what a visit can bring in a minute.
  Not tried: start the search as soon as most of a stripe's holders are silent, without the two rounds of asking them.

## B3160: the other holders remind it

| Option | Verdict |
|---|---|
| The restarted holder asks its co-holders what is new | It has 1,500, and the seal may come hours later |
| Give at the upload | Abandoned uploads would get spare copies |
| **Each holder of a new block reminds the other two** | Chosen (`spares/reminding.rs`). It tries for 34 minutes |

A holder heeds a reminder only on its first day, only for a block that it had at the start, and once. So a lying co-holder gains one more copy of each shared block, and sees no older keeper.
It costs two small calls for each new copy. A holder that gives its copy and restarts within the next few seconds gives it twice.

`raids::restarts::b3160_…` (two) failed before. **Left:** all three restart between the upload and the gift, as when a whole fleet is restarted at once. Only the publisher then knows that the stripe is new, and must not say (R2).

## B3161: what was recovered counts against all

A round has room for 27% of the slots. After a restart, operators share what the recovered copies leave of it. Honest givers need 18% at most, so they still fit.
In `raids::restarts::b3161_…`, three rogues got 21 copies and then 21 more after a restart. They now get under half as many the second time.

**Left.** A round is open for 45 days, and is empty at first. By calculation, weekly restarts give a rogue about 2.5 shares of it, where they gave 6. Exact counts would name givers on the disk (R14).
A bucket that fills only with running time was rejected by reading: it would refuse the round that follows a raid at every keeper that had just restarted.

## B3162: the search starts sooner

A courier now starts its search as soon as the first round has found nine columns silent, while it still waits those holders out. It does not if any was busy, if most denied the stripe, or if blocks have lately come late.
And if three quarters of the missing columns' holders are silent, it asks as many as the stripe needs at once. No made-up name is so unlucky: the worst of 3,000 had about half, with a third of the fleet down.

One courier's read among 450 simulated servers, 72 ms round trips, seeds 1 to 3:

| | Nine columns frozen | All 24 |
|---|---|---|
| Before | 9.2, 10.7, 10.3 s | 13.5, 12.8, 12.7 s |
| Starts sooner | 6.8, 8.3, 10.0 s | 12.2, 11.2, 11.4 s |
| **And skips the scouts** | The same | 9.8, 8.9, 8.9 s |

`aimed::b3162_…` holds the last row's second seed.

**At full size it passes.** On 524657ab, which has the longer burst and neither of these changes, `b1800_unread_files_…_3000_full_servers` gave 19 s for 100 KB and 38 s for 20 MB. That is its one seed, and it was not run again with them.
With that commit's release build, `scripts/aimed_raid.py` on 300 real servers gave 15 s and 30 s, in one run on a loaded machine. Blocks filled 54% of the slots, and had 2.45 spare copies.

**Again before the release,** one run each, in test builds on a loaded machine:

| Fleet and build | 100 KB | 20 MB |
|---|---|---|
| 3,000 simulated, seed 1, 8356e046 with B3802's thirds | 13 s | 28 s |
| 3,000 simulated, seed shifted by 1, e2120973 (the slower, longer `sprint`) | 13 s | 45 s |
| 300 real, e2120973. 53% full, with 2.52 spare copies | 9 s, with 12 columns gone | 38 s, with 14 |

At 55% full, `raid_odds.py` hid 4 GB in none of 300 trials, with no spies or 150.

## Why the rests of B3160 and B3161 stay

Written by a model, for a second reader to judge.

**B3160: no fix keeps R2, R14 and C5.** Take a stripe that was uploaded just before its three holders restarted, and an old one that the same publish uses as a randomizer. No disk shows age (R14), and both get the same seal (R2).
So the holders have the same disks, memories and messages for both. Only keepers know the difference, and may not say while a holder serves (C5). Whatever the holders give for the first, they give for the second.

- Giving at every such seal leaves each randomizer six copies and the new stripe three, for all publishes after a restart. That shows which is new.
- Giving before the receipt closes the gap, but a publish then waits for 5% of its holders' ports, and abandoned uploads get copies.
- Running a round ahead when most of the fleet has restarted would cut nine days to six hours. It does nothing for three holders by chance, and gives a tap nine days at each upgrade (B683). Not built.

The block has its three saved copies meanwhile, so this matters only in an aimed raid within nine days.

**B3161: an exact fix must remember givers.** After a restart, a round with 100 copies from a rogue and one with 100 from honest givers look alike, unless something outside memory names givers.

- The disk may not (R14). Stewards could, as for B551. But a count for each giver, keeper and round tells them the keepers wherever disks are small (C4), and is 20 million numbers.
- A bit in the label could say "given by the rightful holder", whom anyone can work out. A rogue then gives as a stand-in, and all stand-ins still share one account.

A round cannot pass 27% of the slots by much, whoever fills it. By calculation a rogue tenth with weekly restarts holds 13% of a full fleet's slots, and leaves 1.9 copies of a block.
