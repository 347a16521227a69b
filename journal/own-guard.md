# A publisher's own guard

**Problem.** A guard knows who its clients are, and holds a third of the fleet's blocks. If the arrival of new blocks on its disk
follows something that it does to one client's link, it learns who published them.

## First defence: two phases and a short wait

**The game** (`crates/sim/tests/sim/privacy/own_guard.rs`). Two `desk` clients publish 100 KB files in turns. The guard of one holds that
client's uplink in a rhythm, and notes where in the rhythm blocks arrive. It is told who made every other publish, which no real guard is,
and scored on the rest: 100 of each (50 for the first row), so an AUC is good to about ±0.08 (±0.11).

| Design | Only listens (phase in the 50 ms tick) | Holds for 0.8 s, always | Holds for 2.5 s in every 5 |
|---|---|---|---|
| Guards get their copies during the upload (the control; five runs) | 0.82 to 0.86 | 0.53 to 0.71 | 0.69 to 0.84 |
| Two phases: guards get them at the seal | 0.78 | 0.60 | 0.84 |
| Two phases, and a wait of up to 0.9 s before the seals (b2330df) | 0.51 | 0.45 | 0.79 |
| **Two phases, and a wait of up to two ticks** (d973708) | 0.45, 0.47 | 0.56, 0.47 | 0.82, 0.84 |

**Wrong guesses.** I expected two phases to be most of the defence. For a small file they change nothing: the seal crosses the same link
as the upload, so it carries the same rhythm. What they do is leave the guard one burst instead of one event for each stack. I also
expected stalling to be needed. It is not: a courier answers on a grid that follows the client's ticks, so the arrival times alone had a
phase. And short constant stalls turned out weak, because the paced link to the middle smooths them into a steady delay.

My first version of the game trained on one simulated network and scored on another. The control then scored 0.25, because the delays
differed. A guard can calibrate on the real network, so the game now uses one.

The quick test first asked its control to tell the two clients apart. Over six seeds that scored 0.67 to 1.0, depending on whether their
ticks happened to coincide, so it now asks whether one client's publishes keep a phase.

**Why two ticks.** The longer wait took a cold 1 MB publish on `desk` from 6.9 to 7.8 s, past the 7 s limit, and bought nothing against a
guard that stalls for seconds, which is the one that a spy would be. The wait grows with the upload, to 5 s after 100 s of it. Even two ticks
missed the limit by 0.04 s, until the stock's adopted download was queued ahead of the publish's own (6.79 s with the wait).

## Second defence: the handover (ba05f24)

Only a wait much longer than any stall closes the rest, and a key cannot wait that long. So the third receipt now comes from a stand-in
outside the guards' house, and repair moves that copy later. The short wait is gone.

The game got harder too. The guard now scores every call that reaches it, polls every holder's digest and picks through a client of its own,
about three times a second. The control is the first defence without its wait. The grace period is 20 s, so handovers are 10 s apart.

| The guard | 100 KB (± 0.08) | Control (± 0.11) | 3 MB (± 0.10) | Control (± 0.15) |
|---|---|---|---|---|
| Only listens | 0.57 (0.45, 0.51) | 0.88 | | |
| Holds for 2.5 s in every 5 | 0.53 (0.50, 0.50) | 0.87 | 0.50 (0.49) | 0.74 |
| Holds for 5 s in every 10 | 0.60 (0.57, 0.59) | 0.84 | 0.54 (0.61) | 0.78 |
| The same, but only before odd handovers | **0.68** (0.66, 0.69) | 0.68 | **0.60** (0.63) | 0.68 |
| The same with 9 s. A client left its guard at 12 s | **0.68** (± 0.10) | 0.75 (± 0.15) | | |
| The 5 s one, with a real network's 5 minutes of grace (± 0.13) | 0.53 | | 0.62 | |

Brackets give earlier runs of the same seeds, while the code and the game were still changing. The third row was high three times on seed 1, so I
looked at each sign there and found no difference. Seeds 11 to 13 gave 0.47, 0.47 and 0.54.

The fourth row is real. A stall pushes a publish into the next handover, so the guard gains about the stall's share of two periods: a quarter here,
and 1.7% on a real network, which is less than the last row can resolve. A guard can also halve a long upload's speed before every other
handover, and a longer period does not help against that. It was not measured.

Files of 70 MB on `newsroom`, which take two rounds of seals, first scored **0.72** (± 0.18) at 2.5 s in every 5, and 0.68 for the steering guard.
No file was split between handovers in the 18 publishes that I traced. But each network's first publish found only seeds to stack on, made
half the calls, and was always the other client's. The game now leaves the first two out. It then scored 0.51 (± 0.17), though I did not prove that to be the cause. The control is weak at this size: 0.65 and 0.71.

The first publishes were not the cause: they were only ever trained on, never scored. On 21 new networks (seeds from 101, 201 and 301) the game
scored 0.41 with them and 0.52 without (± 0.12), so the 0.72 looks like chance. The steering guard was not run again at this size.

**A guard's disk now shows the new stripe until the handover**, which falls short of R2: it has both randomizers, and lacks the third. Seized as
the key comes, it names the new stripe 99.7% of the time among 12 servers and 64% among 120, against 33.3% before this defence and after the
handover (`privacy/seizure.rs`). Holding the key back would not help, since a disk can be read with a key that comes later.

**Choices**

| Question | Chosen | Instead of |
|---|---|---|
| Who names the moment | The client, once for a file, as one bit | Each holder or courier by its clock: a stall at the edge would split a file. A date: it would show the courier a wrong clock |
| Period | Half the grace period | All of it: a loss just after a publish could not heal within 15 s of the grace period |
| No room for the third copy | Place with the guards, and warn | Waiting: a handover can be further off than a publish's 60 s. On six seeds and six sizes up to the brim, exactly the same files fitted as with `Place` alone |
| Seals during the upload | No | They would be faster, but the count at each handover would follow the speed that the guard allows |

**What went wrong**

- Offering a stripe only from its handover took the share of 5,685 stripes that serve two files from 99.3% to 98.4%. I blamed the 10 s wait, but most
  unshared stripes were old: clients had stopped with them in stock, under a lease of 3 minutes. With a first lease of 15 s, 24 to 32 were left
  over on four seeds instead of 64 to 76, and the share is 99.6%. The busiest serves 15.
- A seal of a saved stripe now writes 24 blocks, and needed no pass. Any reader could have filled the disks, and so forced publishers to the guards. Hence the permit.
- Two stalling middles could each cost one seal 2.5 s twice, as holder and as stand-in, so that no try ended in time (simulator seed 1675; 61fb330).
- In the `full` case, publishers waited up to 92 s for room that others kept borrowing. The wait is now bounded, and the slowest refusal took 42 s, against 7 s before.
- A wiped disk's hidden blocks waited for their handover: 13.5 s in the `disks` case, of 15 allowed. A middle's or courier's loss now brings it forward.

**Cost.** On a shared 32-core machine at a load of about 30, old and new ran side by side. A cold 1 MB on `desk` took 6.5 to 6.8 s with either: the
stand-in's round trips use up what the wait had cost. 200 MB on `newsroom`, with no repeated randomizer, took 52.1 s before and 52.6 s after. One after the other,
400 MB took 105 s and 116 s, the latter on a network short of room. Couriers move three times the bytes in the seal, which real ports will show more than loopback.
Copying randomizers to their stand-ins during the upload would hide that, but such copies hold room that the file itself may need. It was not built.

The quick test of reuse was also given twice the files (31da89f). With the old 100 it scores 0.741 against a limit of 0.75, probably because a stripe
now becomes fresh only at a handover, so more of a short run's stripes have had no time to be used again. With 5,000 files the share is 99.7%.

## At the brim

Seeds 2,000 to 4,999 of the simulator failed twice at 31da89f, both in `Flood` with 60 servers of 14 slots and 5 minutes of grace.

| Seed | Cause | Change |
|---|---|---|
| 4147: a saved block kept two copies | Each handover frees a few scattered slots. Waiting uploads took them, one copy of a block at a time, and were refused. Repair tripled what they left, and decoded a stripe that had reached 16 columns: about 20 slots became 72. The fleet ended with 253 blocks where publishes may bring 220, so the reserve no longer covered a tenth | A courier that has found the network full asks all candidates for their room (`Spare`), and writes nothing that would not fit |
| 4565: "too few receipts" from a full network | A seal asked its 20 full candidates in turn, two round trips each, and ran out of time. "Unreachable" then kept resetting the client's count of refusals | After two full holders the rest are asked at once. The errand also remembers who was full, since the courier's marks last only 3 s |

Of the first 20,000 seeds, 135 are floods of 60 servers. Three of them failed before (9670 like 4147), and none after.

Two other ways were not built. Leaving a refused upload's blocks unrepaired would need a mark on the disk (R2), and a larger reserve would only
move the size of fleet at which this happens. Asking before every upload would also stop the first refused one, at a round trip for every stripe.

In the `full` case the slowest refusal now takes 28.9 s (two runs), down from 42 s. A loan can last 25 s there, and a shorter wait would refuse files that fit.

## The test in version 0.3

A guard hears nothing about blocks. With a pass and a client of its own it can still pick randomizers, and so sees new stripes at each [release](../docs/reference/calls.md#errands). In the test it holds
one `desk` client's uplink in a rhythm, and tries to tell that client's 100 KB publishes from another's. It scores every call that reaches it, polls every holder, and picks four times a second.
It is trained on labelled publishes, which a real guard lacks. In the control, a stripe is offered as soon as it is sealed.
