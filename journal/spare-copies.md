# Spare copies against an aimed raid

How copies are given and kept has since been [redesigned](spare-copies-by-timetable.md).

Freezing 24 chosen servers of 1,000 hid a file. The raider has the key and a tenth of the fleet, half of it as spies. It strikes in waves, and reads the disks and keys that it takes.

## Two designs

Both ran on the real code in the simulator, with 3,000 servers and 80 ms round trips. Spare copies are `dc5980d1`. Armour is `d16b4a6f`, and `87f4c02c` removed it.

| | Armour | Spare copies |
|---|---|---|
| What was built | 34 public copies of each root block, written and read. No payment, repair or parity across stacks | All |
| Servers that hide a small file | **266**; with 265 it came in 15 s. 40 copies would take 312 | Over 900, by the model below |
| Protects | Marked files, of one stack | Every file, until the fleet is half full |
| Cost | 2,232 more copies, or 82 MB of saved room, for each file | Free slots only |
| Rests on | Nothing secret | Givers' memory |

We expected 9 × 34 = 306 servers for armour. Columns share holders, and the raider picks the nine that share most.
Its one merit is an old, unread file in a full fleet. `feed post --copies` already covers that, though at a higher price for a large story, so armour did not earn a second format, payment and repair. `--copies` costs what it did.

## What the first sketches leaked

| Sketch | What the raider does | Now |
|---|---|---|
| A keeper checks that the public holders are gone | A spy among them sees who checks. That is a fifth of all columns | Everyone who is asked checks, and hands on the block |
| A public holder's "I have it" is believed | It says so, and sends nothing | Only the block counts |
| Show the copy, and make a new one within the minute | Strikes sooner | Pass it on first |
| Pass it to one server | Asks until that is a spy, 13 times on average | Two |
| "Have you got this?" saves sending it again | Asks everyone, with a taken giver's key | The answer needs a ticket from the giver's memory. Room is counted in claims, and `Give` answers before it writes |
| Keepers follow from a key, so a restart moves nothing | Reads the key | A restarted giver cannot be told from a seized one, so it starts afresh |
| Each seal gives a copy to a random keeper | Counts copies: randomizers have twice as many (R2) | One keeper for each run, renewed |
| The same, after a restart | Counts again: a new stripe has 69, and an old one 131 | A second copy of new blocks for one lease: 131 and 131 |

A courier needs about 8 s to see that a stripe is hidden, and a short circuit ends sooner. So an abandoned read is seen through, and what a search finds is left where other couriers look.

Putting the copies in slots that the table calls free, under a second key, meant no new store version and no change to room, census, repair or resizing.
They do not replace surplus or displaced copies: those may be a block's only saved copies, and must never give way.

## Results

`raids::full_size` raids a root stripe of three files, of 10 KB, 400 KB and 2 MB, at once. A twentieth of the fleet is random holders, whose copies count as known. Later waves take whoever shows a block. Waits are a new visitor's, from launch, and are 2 to 5 s with no raid. Each row is one run.

| Fleet | Taken | Waits |
|---|---|---|
| 3,000 simulated, 40% of slots used | 221, then 300 | 17 to 18 s, then 13 to 19 s |
| The same at 56%, where not every copy fits. One stripe loses all 24 columns | 260 | 17 and 28 s. The third took 4 s, probably thanks to a copy on a fallback |
| 300 real processes, nearly empty, at a load of 60 to 80 on 32 cores | 28 to 30, with 13 or 14 columns | 10 s for 10 KB, 13 s for 1 MB, 24 s for 20 MB on `desk` |

A 4 GB file does not fit in the simulator. In a model of one greedy strike on 2,000 holders, with three spare copies and half of the raider's servers as spies, this share of files breaks:

| Servers | 100 KB (1,000 trials) | 100 MB (300) | 4 GB (100) |
|---|---|---|---|
| 300, 450 | 0 | 0 | 0 |
| 600 | 0 | 0.3% | 8% |
| 750 | 0 | 26% | 83% |
| 900 | 0.1% | 96% | 100% |

## A full fleet

With `RAID_FULL=80`, only the repair reserve is free. Each row is one seed, with 3,000 simulated servers, of which 150 are the raider's from the start.

| Files | Raid | Taken | Waits |
|---|---|---|---|
| Three that had lost their spare copies, and were then read by twelve people | As above | 225, then 300 | 17 to 21 s, then 17 to 19 s |
| 10 KB, lately published | [The raider's](independent-raid.md) waves | 194, then 280 | 15, then 33 s |
| 100 KB, lately published | All three root stripes | 229 | 22 s |
| Four of 10 KB to 2 MB, lately published | Denials and busy holders, at once | Up to 257 | 11 to 41 s |

Three faults of the tests stood in the way, and the product was not changed for any.

1. They planted blocks during the holders' first sweep. Full holders then report a loss to all others, and reviews took three quarters of the time.
2. One turned over all spare copies within a grace period, in which holders renew a copy only once. A randomizer was left with none, and its file did not come.
3. The other removed the copies of the files' own randomizers with those of older stripes. Five of six files did not come.

**How many files that is.** `a_full_fleet_keeps_spare_copies_of_the_stripes_that_were_read_last` reads all 666 stripes of 60 full holders in turn. These are the copies that a stripe has left, of 72:

| Read among the last | 19% | 19 to 21% | 21 to 23% | 23 to 25% | 25 to 27% | Past 32% |
|---|---|---|---|---|---|---|
| Mean | 69 | 67 | 60 | 39 | 16 | 0 |
| Least | 66 | 64 | 47 | 18 | 6 | 0 |

That agrees with the calculation: room for 24%, and the last 19% kept reliably. Projected to 800 TB, it is 58 million stripes. That is 19 million small files, or at least 10 TB of large ones.
One reader does not count as "read", or disks would show what that reader fetched (R14). It takes three couriers at one holder, so three to seven readers.

## Costs

| | |
|---|---|
| Disk | None that a saved block could use. Writes double |
| Traffic | A stripe's 72 copies are sent once more. In a full fleet its randomizers' may be too. Renewing takes about 120 MB a day for 400 GB (calculated) |
| A restart | The holder's blocks are sent again, and its spare copies received again: 18 hours at the target (calculated) |
| Memory | About 12 bytes a slot and 40 a spare copy, so up to 0.4 GB at the target (calculated) |
| A search | About 8,000 calls in a fleet of 3,000, with all else that ran meanwhile |
| Publishing 20 MB to 60 real servers, in turn, debug build, load 80 | 9.2, 9.1 and 8.5 s with spare copies; 10.0, 8.1 and 9.2 s without |

Fleets of up to 27 holders have no spare copies, since a raid there takes nearly everyone. That also leaves most simulated tests as fast as they were.
