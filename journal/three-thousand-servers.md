# What grew with a fleet of 3,000

**Problem.** On 0.5 with 3,000 real servers, admission took 308 s and each steward wrote about 1 GB. After the start a holder had up to 1,205 sockets, and the machine's load passed 1,400.

**Method.** `scripts/growth.py`, with release builds on a calm machine of 32 cores. The test network has only its 16 seed stripes, so a sixth of the holders are empty among 1,000, and more among 3,000.

## A holder's start

`growth.py start 1000 3000 --seconds 40`, three runs of each. CPU is a holder's mean from its start until 40 s after the last server listens. Sockets are the most that any holder had.
0.5 took turns with the middle column, which has the new allowance and causes 1 and 2 below fixed. The last column also has the new roster, feeds and repair, and ran half an hour later.

| | 0.5 | Between | Now |
|---|---|---|---|
| All 1,000 start: CPU, ms | 556, 607, 592 | 501, 440, 476 | 290, 301, 303 |
| All 3,000 start: CPU, ms | 783, 774, 856 | 671, 626, 626 | 310, 324, 321 |
| All 1,000 start: sockets | 1,141, 1,149, 1,208 | 652, 637, 608 | 334, 329, 331 |
| All 3,000 start: sockets | 1,325, 1,416, 1,379 | 1,335, 1,268, 1,318 | 339, 359, 355 |
| 12 of 1,000 restart: CPU, ms | 542, 376, 519 | 343, 315, 337 | 249, 253, 246 |
| 12 of 3,000 restart: CPU, ms | 732, 755, 616 | 415, 460, 404 | 306, 316, 290 |
| 12 of 1,000 restart: sockets | 859, 784, 842 | 306, 340, 339 | 294, 309, 252 |
| 12 of 3,000 restart: sockets | 1,218, 1,217, 986 | 343, 344, 335 | 295, 284, 295 |
| The others among 1,000 meanwhile, ms a second | 3.6, 3.4, 3.7 | 3.4, 3.5, 3.7 | 3.1, 3.3, 3.3 |
| The others among 3,000 meanwhile | 2.6, 2.5, 2.5 | 2.5, 2.4, 2.5 | 2.4, 2.7, 2.4 |
| Stopping and starting all 3,000, s | 46, 45, 52 | 42, 39, 39 | 18, 19, 19 |

A start among 3,000 now costs 1.1 times that among 1,000, or 1.2 times for a restart. By this measure 0.5 was under twice too, at about 1.4: its load of 1,400 and 18 ms a second did not come back (the load was at most 92).
The first sweep outlasts these runs, so "the others" are not idle yet. It visits 8 co-holders in 5 s, and so lasts longer in a larger fleet.

1. **An empty store was taken for a wiped one,** and asked all its co-holders with no pause. It now hurries through only 64. By itself, among 1,000 simulated servers, the most dials in 20 s fell from 947 to 410, and repair's mean calls from 133 to 46.
   The price: ten wiped holders of one to five blocks were refilled in 1 to 3 s, and now in 1 to 99 s. Only those with one or two blocks got slower.
2. **A courier sorted all holders twice in 2 s,** to take 64. That was 1% of a profile of a start, and is too small to show in these runs.
3. **A wrong guess:** that the first fix would remove the peak when all start. It stayed at 1,300, and went with the rewrites. It looks like a holder that tells all others of a loss, but that was not counted then. Now none does so.

Left as they are: laying out the ring (a tenth of a start's profile), and two calls that still go to every holder, which are the news of a loss and the search for displaced copies.

## Admission

From the code: every `server apply`, and every server that waited, fetched the whole roster from each steward, through the 2 MiB/s that all outsiders share. That fits both the gigabyte and the slowing down. A volunteer now gets only the chain until it is admitted.

**The mark of 60 s is not shown, and this change's gain is not measured.** `growth.py admit 3000` was stopped after 200 s with no figure, three times for each version, and it did not say in which phase.
The script itself is the suspect: Python polls every dropped child process at each new command. It now keeps them, and has not been run at this size since. With 48 servers both versions take 6 to 7 s.

The example `roster_figures`, with five stewards, gives 269 KB for `network.toml`, and 461 or 471 bytes for one silent or replaced server.

## Admission, measured

With the script mended, `growth.py admit 3000` on one machine with 32 cores, alternately with 0.5. The time covers six batches of 500, from the first application until all three stewards list 3,000 as present. It leaves out starting the servers.

| | 0.5 | Now |
|---|---|---|
| All admitted | Never: after 45 to 48 s an application reached no steward, with 500 present, and the script does not retry | 38.4, 33.0 and 27.4 s |
| Each steward's writes to disk | | 17 MB |
| All its writes | | 246 to 589 MB |

So the 308 s of 0.5 were not reproduced, and there is no ratio. Whether the servers had the whole roster by then was not checked.

## Under load and raids

Release builds on a calm machine of 32 cores and 128 GiB, with `--capacity 6MiB` in memory. It had no nftables, so no server was cut off.

| | Share of the cores | Sockets | Memory |
|---|---|---|---|
| After `testnet up`, which took 26 s | 8% | 240,000 | 40 GB |
| At the first pass, for 10 s | 83% | 580,000 | 56 GB |
| From 20 to 60 s after a tenth is killed | 34 to 67% | 520,000, then 260,000 | 57 GB |

Every block had three copies when it was counted, 80 s after that kill. There were 16,000 threads, of the 32,768 that Linux allowed.

1. **`testnet pass` failed,** since one call to a steward got no answer while all holders took their seats. It now waits.
2. **An error in a raid stayed hidden for ten minutes,** until the twins' visit was over. They now stop with the rest, and `--no-twins` leaves them out.
3. **Five raids did not end in 760 s,** with 26 cores busy on average, and the record was lost. The likely cause is memory. The kill above added about 8 MB to each holder, which remembers every lost server's ranges for an hour.
   Five raids and the last loss would then need about 90 GB. The ranges are now merged and cut to the 32 bits that a search sees, which by calculation is a seventh.
   Each wiped holder's report also had every other sort all those ranges again. Now only those near the new loss are sorted.

Each wiped holder also tells all 2,000 others, so one raid brings over 100,000 handshakes. That is nothing to a real fleet.

With `--no-twins`, on a busy machine, 300 servers kept every promise through two raids (1,203 fetches), and 600 through five (2,614).

## The whole check with 3,000

`check_history.py raids --servers 3000 --capacity 4MiB --no-twins --faults kill freeze slow wipe rollback` ended in 799 s on the same machine, in one run. That is five raids of a tenth, a blackout, and the loss of another tenth.
**The mark of "every promise kept" is missed: 11 of 18 checks held.** Nothing was lost or wrong. The cores were full for 57% of the time, with up to 3,300 threads waiting, and memory reached 80 GB.

| Check | Outcome |
|---|---|
| P1, P2, P5, P7, R10, R15, R16, R21 to R23 | Kept, over 78 keys and 3,823 fetches |
| P4 | Kept: three copies 73 s after 300 servers were lost |
| P3 | Broken 29 times. Two fetches failed. The steady added wait was 0.5 s at the median, and 131 s at p99 |
| P6, R8 | Two `newsroom` clients fell below their lane's rate. They received 14 and 19% less when busy than when idle (B860) |
| R18 | One post of 16 had no answer after 300 s |
| R19 | Broken 10 times. Titles reached `pocket` up to 399 s late, as in B890 |
| R24 | 3 of 140 tokens were lost |
| Folders | Two searches took 72 and 92 s |

A lack of processors is the likely cause of each, since a server has a hundredth of a core and raids come a minute apart. None was traced, so only more machines can show that. With two raids, 750 servers had kept all 16 checks of that day.

**What is quadratic.** Every holder works out the ranges of every holder that leaves, returns or is wiped. Walking the ring took 17 to 26% of the machine, and is the largest named cost. Every wiped holder also dials all others.
Handshakes were at least a quarter of a small profile of 450 servers. A raid comes to about 2 s of CPU for each holder, which matters only where they share a machine.

1. **An earlier run was cut at 865 s,** just after the blackout. None of its 3,114 fetches failed, and the slowest took 105 s. Reading the disks took up to 101 s, since the script had one server's share of the cores.
   Stewards, clients and the script now go first. A reading takes under 9 s, but those pauses had also let the fleet recover between raids, so the later run is the harsher one.
2. **Reports of wiped disks now gather** for up to 10 s in a large fleet. A hundred in 25 s bring three reviews, where each brought its own.
3. **A steward's list that changes no majority** no longer has the roster made again. The gain of these two was not measured apart, and the machine still fills.
4. **A wrong guess:** that gossip's handshakes feed the overload. A rest after each round changed 3,506 calls to 3,488 among 1,000 simulated servers, and was not kept.

## The whole check on many machines

**The question.** One machine's cores are still the limit: the check above filled them, and since then 450 servers behind a delay line could not be carried at all. Do 3,000 servers keep every promise when each has processor time to spare?
Only several machines can also have real power cuts, and a partition that no process is told of. Sixty machines with 50 servers each are the fewest that [kept a third of their cores busy](where-the-time-goes.md).

**The run,** once, on 6b4baa2a. Each machine had four cores, and one more with eight had all the clients. Round trips were 80 ms, and packets held up to 9,000 bytes, so that a tunnel could carry `newsroom`.
Servers allowed themselves 100, 300 or 1,000 Mbit/s, and disks differed twentyfold (`evidence found --unequal`). None had a monthly plan.

Under the whole load came eight raids of a tenth, which killed, froze, slowed, wiped or rolled back. Then six machines were cut off for 90 s, six others lost power for 70 s, and then all sixty did. A power cut drops what was not flushed.
Last, after the load, six machines were lost for good.

**Sixteen of nineteen checks held, so the mark of all is missed.** Nothing was lost or wrong, and no fetch failed. Machines were full for 0.5% of the time.

| Check | One machine, above | Sixty machines |
|---|---|---|
| P1, P2, P5, P7, R10, R15, R16, R21 to R23 | Kept | Kept, over 542 keys and 21,166 fetches, of which 14,991 opened a story |
| P3 | Broken 29 times | Kept |
| A steady reader's added wait: median / p99 | 0.5 / 131 s | 0.85 / 2.9 s; 3.2 at p99 with servers down |
| The same with default settings: median / p99 / worst | | 1.0 / 9.7 / 15.8 s, of 980 |
| P4 | Kept | Kept: three copies 79 s after 300 servers were lost |
| R8, R18, R24, folders | Broken | Kept. None of 1,471 tokens was lost, and the slowest search took 3.8 s |
| P6 | Broken on `newsroom` | **Broken once,** on `pocket`, which sent 5.3% *less* when busy |
| R7 | Not run | **Broken 13 times,** in single seconds. The twins' sums agreed to 0.02% |
| R19 | Broken 10 times | **Broken 10 times.** Titles reached `pocket` up to 441 s late, as in [B890](bugs/b890-stalled-broadcast.md) |

So five of the seven that failed on one machine held. That fits a lack of processors, though the code has changed too. B890 has another cause. A steady `pocket` link has under 100 bytes a second beside its cells, for handshakes, rosters and news together.
Much more would pass its 13 GB a month, or take from its 4 KiB/s. K8, K9 and K13 did not show.

**Limits.** The disks were read some minutes after some keys, so P1 says less here than on one machine, except after the power cuts. Each machine's raids were noted by that machine, so the judge counts 627 losses and wipes.

## Twins and P6, traced

A reader who wrote neither the product nor the judge traced the 14 breaches of R7 and P6 in the run on sixty machines. **None follows demand.** The judge got no new excuse, so the same record still breaks R7 13 times.

**Nine are three pauses between two machines,** 151, 215 and 277 s into the visits. Each time some links from the twins' guard came 0.30 to 0.35 s late, and had caught up by the next look.

| Pair | The idle twin's late links | The busy twin's | Breaches |
|---|---|---|---|
| `reader` | The visit's | Both | None, since both visits were late |
| `reader`, the busy one with a pass | The steady one | The visit's | 6 |
| `pocket` | The visit's | Not the visit's | 3 |

- **The same links were late every time,** five of the readers' eight, and so they were in two of three smaller pauses of 0.15 s. The third struck two of them. The `reader` twin that fetched and the idle one of its pair had the same bytes on their visits in each of those seconds. In the breaches the late twin was once idle, and once a twin whose visit carries only cover.
- **No packet was lost.** `unordered` is 0 on every link of every twin for the whole run, and no machine dropped a packet at those times.
- **Neither machine stalled.** The guard's was at most 10 ms late, and 37 to 90% idle. The clients' was 1 ms late.
- **Nor did the guard.** It had one thread for all its links, and the other links kept time, even where one client had one of each kind.

A fixed set of connections that pauses together points at one queue of the tunnel between the two machines. That is inferred, since only the clients' end was recorded. Links from other sound guards were never 0.14 s late, in 38,599 looks, so it was this one path.
A next run should record the guard's end as well.

**Four are the judge's own error on `pocket`,** in the step `amble`. The twins' steady links tick a moment apart, so a look fell between their batches: 5,470 and then 2,735 bytes for one, and the reverse for the other.
That one batch is 26% of a second on `amble`, and the judge allows 20% and 250 bytes. The idle twin was ahead twice, and the busy one twice. In 595 looks the two links' totals were never more than one batch apart ([B3801](bugs/b3801-one-batch-breaks-r7-on-amble.md)).

**P6's one breach is [B3600](bugs/b3600-the-judge-took-a-warm-opening-for-demand.md).** A `pocket` client sent 594 B/s when busy and 628 when idle. It left its guard as a raid began, and changed again 60.9 s later, to a guard that had been at fault.
Both times the link that it left sent 522 bytes on each tick for 25 s, and only 32 and 44% of that time was busy. A client that was idle throughout did exactly the same. With B3600's change the largest gap of all 18 clients falls from 5.3 to 0.4%.

**That change's reason is true, but it was less strict.** Nothing checked any longer when a change of guard came, and any server at fault counts as its cause. A client that changed guard whenever a fetch began was caught before, and passed afterwards.
The judge now checks those times too ([B3800](bugs/b3800-the-judge-missed-changes-of-guard-on-demand.md)), and this record still keeps P6.

## Admission on 0.8

**In batches it misses the 60 s that it had met.** `growth.py admit 3000` took 62.9 and 75.1 s on 033e25f4, on 32 cores that ran nothing else, with the folders in memory. The figures above are 27 to 38 s. The two versions did not take turns, so that is no exact ratio.
Applying took 2 to 3 s in every batch. Deciding grew from 3 s for the first 500 to 16 or 18 s for the last. The machine was the limit, at a load of 123 and 224: a server used 0.44 to 0.48 s in all, which is over 40 s of every core, and a steward 18 to 27 s. What they spend it on was not traced at this size.

**One by one, each admission costs more than the last, in 0.7 too.** That is how `fleet.py up` admits, with `steward admit` at each of three stewards. Both versions ran side by side, once, on a crowded machine, with no server running.

| A steward's processor time for one admission, ms | Servers 1 to 200 | To 400 | To 600 | To 800 |
|---|--:|--:|--:|--:|
| 0.7 | 18.6 | 23.9 | 28.8 | 36.8 |
| 0.8 (8356e046) | 19.2 | 27.0 | 36.9 | 43.0 |

Both profiles are flat, and led by allocation, comparing and encoding members: each decision goes over the whole table. By extrapolation, 3,000 cost a steward 150 s in 0.7 and 200 s in 0.8.
So the code may explain a third more than the five minutes that it once took, but not [2,069 in ten](where-the-time-goes.md). Real stewards approve batches.

**Untried.** Among 300 servers, half of the whole run's processor time was aws-lc gathering entropy from jitter, at the start of each process. `AWS_LC_SYS_NO_JITTER_ENTROPY` would make every command start sooner, but changes where its random numbers come from.
