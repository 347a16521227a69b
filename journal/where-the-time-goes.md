# Where a reader's time goes, among 3,000 servers

**The question for many machines.** Every wait so far was measured among 60 servers, where each courier has every holder warm and each pair of relays already has a link.
With [3,000 on one machine](three-thousand-servers.md) its 32 cores were full, so those waits meant nothing. What does a default visitor wait among 3,000 servers that each have processor time to spare, and which part of it is ours?

The smallest set that answers it has 60 machines, with 50 servers each. More servers on a machine would share one tunnel's thread, and more of a leg's hops would skip the delay.

## The run

`scripts/waits.py fleet` on 71 machines: 60 with four cores and 50 servers each, ten for visitors and one for the stewards. Round trips were 80 ms, and packets held 1,500 bytes. Each minute a tenth of the servers were killed or frozen for 40 s.
There were 120 visitors who stayed, and 1,000 who came for 20 s. That is about 55,000 fetches an hour, as in the target, but with none of its always-on readers. Every byte was checked, and no fetch failed.

"Before" is 138353d5 with the benchmark's own files added. "After" is the same network, upgraded in place to a build a few commits short of a4377e0a, in which [the burst](flat-timetable.md) was 10 to 30 s and the flat step 300 KiB/s.

**Limits of this run.** Each is one run. Visitors' lines were not capped, and one hop in twenty from guard to usher stayed on its machine. Hosts withheld 6 to 20% of the cores in the worst tenth of the readings.
Before the second run, three machines could not be updated. So it had a tenth fewer visitors, and 100 of its 1,000 middles were dead throughout, which the first did not have to bear.

## How long it took

The limit counts ten crossings of 40 ms for a read, and for a launch 14 more: three round trips to the guard, and one onion out and back. It adds the size at 10 Mbit/s for the line, or at the lane's rate, which is what hiding allows.

| Seconds | Before: p50 / p90 / p99 / last | After | Fetches | Limit of the line: p50 / p99 | Of the new lane | Mark |
|---|---|---|---|---|---|---|
| **Documents, evenly over 570 s** | 3.20 / 10.4 / **24.7** / 31.8 | 2.10 / 4.83 / **7.99** / 40.2 | 2,283; 2,048 | 0.51 / 1.24 | 0.84 / 3.81 | p99 5.5 |
| 200 KB, 12 to 20 s after the launch | 1.98 / 3.76 / 8.33 / 28.8 | 1.80 / 3.34 / 7.60 / 14.5 | 2,000; 1,800 | 0.56 / 0.56 | 0.63 / 1.05 | 0.9 / 2.7 |
| 1 MiB from the launch | 7.03 / 11.3 / 20.8 / 41.9 | 6.45 / 7.92 / 12.6 / 31.6 | 1,000; 900 | 1.80 / 1.80 | 2.14 / 2.14 | 3.5 / 7 |
| 1 MiB in the ninth minute | 21.7 / 27.5 / 28.8 / 28.8 | 4.87 / 6.40 / 6.93 / 6.93 | 24; 23 | 1.24 / 1.24 | 3.81 / 3.81 | p50 4.5 |
| 50 KB on `pocket` | 5.71 / 14.7 / 21.6 / 37.0 | 5.94 / 9.00 / 14.6 / 21.3 | 1,138; 1,025 | 0.44 / 0.44 | 3.66 / 5.28 | 5 / 12 |

The number fell to a third, and is 2.1 times its lane's limit. **Every mark is missed at this size,** though the simulator meets three. The marks were set among 60 servers.

## Each phase

| Seconds from asking: p50 / p90 / p99 / last | Before | After |
|---|---|---|
| A launch: the first circuit | 2.75 / 3.55 / 10.1 / 11.1 | 2.57 / 3.41 / 5.95 / 7.32 |
| Its file's head | 4.78 / 5.92 / 12.9 / 14.3 | 4.45 / 5.43 / 8.36 / 9.28 |
| A document's head | 1.37 / 3.02 / 5.78 / 11.2 | 1.13 / 1.94 / 3.51 / 7.97 |
| The head of 200 KB | 1.28 / 2.30 / 5.89 / 28.8 | 1.10 / 1.93 / 3.54 / 10.3 |

| Mean seconds of the quickest 90%, before; after | No circuit yet | Distance | Sending, at the lane's rate | The rest |
|---|---|---|---|---|
| Documents | 0.01; 0.00 | 0.40 | 0.95; 0.71 | 2.15; 1.07 |
| 200 KB | 0 | 0.40 | 0.23; 0.34 | 1.42; 1.11 |
| 1 MiB from the launch | 2.68; 2.58 | 0.40 | 1.19 | 2.83; 2.16 |
| `pocket` | 0.04; 0.01 | 0.40 | 5.02; 3.68 | 2.02; 2.09 |

"The rest" is ticks, holders that must be dialled, TCP's slow start and reads that are asked again. This run does not separate them.

## What the machines did

| After, % of each 20 s: p50 / p90 / most | Computing, of one core | Waiting for a core | Sending, of 1 Gbit/s | Its machine's disk |
|---|---|---|---|---|
| A guard | 0.2 / 1.0 / 3.4 | 0.02 / 0.2 / 5.6 | 0 / 0.3 / 1.8 | 0 / 0.1 / 3.1 |
| A middle | 1.0 / 1.6 / 8.5 | 0.3 / 1.4 / 18 | 0.02 / 0.3 / 1.6 | 0.4 / 1.2 / 4.2 |
| A courier | 1.0 / 1.6 / 8.4 | 0.4 / 1.6 / 16 | 0.04 / 0.1 / 0.5 | 0.4 / 1.1 / 6.5 |

So servers wait for over 97% of the time, for ticks and for each other. Machines were 20 to 33% busy at the median, most of it for their tunnels.
A holder's mean processor time rose from 8.8 to 10.1 ms a second for middles, and from 10.1 to 10.8 for couriers, and its worst 20 s fell from 40% of a core to 8.5. Couriers and guards sent a quarter and a sixth less, with a tenth fewer visitors.

## Why the last were last

The report blames a failed guard, middle or courier if the fetch used it. It cannot see ushers or holders, so "in a raid" means only that one had begun within 10 s, as is true of about a quarter of all fetches.

| The slowest 1%, after | Guard | Middle | Courier | Other, in a raid | A gap in the visit | No known fault |
|---|--:|--:|--:|--:|--:|--:|
| Documents | 1 | 3 | 1 | 9 | 0 | 7 |
| 200 KB | 0 | 2 | 0 | 3 | 2 | 11 |
| 1 MiB from the launch | 0 | 0 | 1 | 5 | 3 | 0 |
| `pocket` | 1 | 6 | 0 | 3 | 1 | 0 |

**Failed guards and middles no longer make the tail, except on `pocket`.** What goes with a slow fetch is the number of couriers that it meets, which is two unless a tail changes:

| 200 KB in the burst, after | 2 couriers | 3 | 4 | 5 or more |
|---|---|---|---|---|
| Fetches | 648 | 195 | 379 | 56 |
| Median / p90, s | 1.49 / 1.98 | 1.78 / 2.63 | 2.17 / 3.46 | 4.52 / 10.4 |

A slow fetch also lasts long enough to meet more, so this does not prove the cause. But half of these fetches met a change of tail, and among 3,000 servers each tail is a new TCP connection to a courier whose holders are cold.

## What stands in the way

Since this run the timetable has changed for the sake of hiding, and [its last 40 s are slow again](flat-timetable.md#the-slow-end-came-back). That comes first.

Machines mostly wait, so the next gains are in how they take turns, in this order:

1. **New tails.** They last about 4 s. Longer ones gained nothing in the simulator, whose links and holders are warm, so try them here. No game scores their privacy yet.
2. **Cold holders.** Even with no change of tail the head takes 1.06 s, of a limit of 0.4. [Keeping all connected](warm-holders.md) collapsed in this network, and needs a backoff.
3. **The launch** has no circuit for 2.6 s, most of it the middle's beat of 2 s, which hiding needs.
4. **A trace of each hop,** to divide "the rest".

## A first run that measured its own tunnels

The machines' packets held up to 60,000 bytes, as in [the rush](a-rush-at-full-density.md). On 0.7, 1 MiB from the launch took 16.3 s at the median and 30 at p99, whether or not a raid was on. The median launch went through three middles and seven couriers.

**A second question.** Sixty servers take 6 s, and so does the simulator with 750. Is that TCP on new links, or something of the machines' tunnels? One machine was too busy to carry 450 servers behind a delay.
Nine machines with 80 servers each leave links as cold, with no raids.

**Our wrong guess** was that some fixed wait is shorter than a cold path. `ss` showed the cause instead. A new connection's receive window stayed at two of those large segments, so a middle was held back for 39% of its time, and carried about 90% of the lane.
The rush had not met this, since its thirty servers kept their connections.

| 0.7 among 720 servers, no raids | Launches | 1 MiB from the launch: median, worst |
|---|--:|---|
| Segments of up to 60,000 bytes | 16 | 6.5, 23.6 s |
| Segments of 1,448 bytes | 24 | 6.5, 8.1 s |

A third of those hops stayed on one machine, which may be why fewer launches were slow than among 3,000. So that run's figures are dropped, and the later ones have packets of 1,500 bytes. Two things in it were real:

- A link that carries nine tenths of its lane makes a client give up one leg after another.
- Each new tail is a new TCP connection in slow start, which the simulator lacks. Fetches of 200 KB that met three or more couriers mostly took 2 to 3.9 s, and the others 1.4 to 1.7.

## A comparison that measured its own delay line

`waits.py --seconds 120 --share 0.5 here` was to compare 0.7 and 0.8 among 60 servers on one machine. In five of six runs some fetches failed or passed 120 s, on both versions, with the cores only 40% busy.

**The cause was `wide_area`.** We had reckoned its load in bytes, as if the system joined segments. Paced connections gave it packets of 1 KB on average, and one queue's thread was 70% busy at 86,000 a second, which is about 25 visitors in their burst.
Those runs had about 280 on four queues.

The line now times probes of its own, and says at its end how late they were. It has a queue for every three cores.

| One queue, on a busy machine | Probes late: p99 | Documents: median / p99 | Failed, of 408 |
|---|---|---|---|
| First run | 207 ms | 1.35 / 11.6 s | 0 |
| With a profiler on it, and packets in batches | 814 ms | 3.7 s / endless | 10 |

That is also a limit of the product. When *every* link's round trip passes a second, legs are given up faster than they are built, and fetches fail.

## The second run among 3,000

**The question.** The flat step now runs to the last 20 s, a late read moves to the next tail, a new link to a courier is padded through its slow start, and a cold read dials all three holders.
Those last three matter only where links are cold, and one machine's delay line cannot carry such a fleet. What do they gain at full size, on the same 71 machines?

**This run does not answer that, since its hosts were overloaded.** They withheld a median of 12% of the machines' cores, about 42% in the worst tenth of the readings, and over half throughout on four machines. The first run had 6 to 20% in its worst tenth.
It was 2db8b19d, once, and no fetch of 6,413 failed. Houses shared the machines, since the network came from `evidence found`.

| Seconds, on starved machines | Fetches | p50 / p90 / p99 / last | The first run's "after" | Mark |
|---|--:|---|---|---|
| Documents, evenly over 570 s | 2,273 | 2.20 / 5.54 / **9.30** / 31.1 | 2.10 / 4.83 / 7.99 | p99 5.5 |
| 200 KB, 12 to 20 s after the launch | 2,000 | 1.54 / 2.56 / **4.85** / 8.66 | 1.80 / 3.34 / 7.60 | 0.9 / 2.7 |
| 1 MiB from the launch | 1,000 | 6.44 / 8.99 / **16.7** / 23.7 | 6.45 / 7.92 / 12.6 | 3.5 / 7 |
| 1 MiB in the ninth minute | 25 | **6.04** / 8.33 / 15.8 | 4.87 / 6.40 / 6.93 | p50 4.5 |
| 50 KB on `pocket` | 1,140 | 6.33 / 9.08 / **13.1** / 20.8 | 5.94 / 9.00 / 14.6 | 5 / 12 |

No mark was met, and three rows have a worse p99 or median than before. The flat step is also 8% slower than that run's, and the burst longer. 200 KB gained in spite of the hosts, but was now always in the burst.

| Seconds from asking: p50 / p90 / p99 | A circuit | The head | Mean of the quickest 90%: distance; sending; the rest |
|---|---|---|---|
| Documents | | 1.28 / 2.03 / 3.43 | 0.40; 0.73; 1.24 |
| 200 KB | | 1.16 / 1.87 / 3.78 | 0.40; 0.23; 0.97 |
| 1 MiB from the launch | 2.67 / 3.56 / 5.82 | 4.57 / 5.97 / 8.84 | 0.40; 1.19; 2.16 |
| `pocket` | | 5.15 / 8.36 / 11.6 | 0.40; 3.67; 2.31 |

**A lowered visit makes the tail.** Of the 23 slowest documents, ten were asked for by about four visitors of 80 whose visits had been lowered to `trot`, and five more met the last low steps. Without the lowered ones the p99 is 8.5 s.
The record does not say who lowered them. A guard that misses ticks now lends less (B790), and a client steps down if its line seems slow. A visit never rises again (R8), so one bad moment costs the rest of it.
The likely cause was the client's sum of missing batches, which is [now fixed](bugs/b3920-missed-ticks-lower-a-visit.md).

**Admission one by one did not finish.** `fleet.py up` had admitted 2,069 servers after ten minutes, with three stewards filling six cores, where it had taken about five for all. Whether the hosts or the code are the cause was not traced.

## Old and new in turn, among 60 servers

`waits.py --seconds 280 --share 0.5 here`, on a calm machine of 32 cores, about a quarter busy. 0.7 is 138353d5 with the benchmark added, and 0.8 is 20e8174e. They took turns, with 80 ms round trips, 10 Mbit/s and a raid each minute.
No fetch failed, and the delay line was at most 2 ms late at p99.

| Median / p99, s | Fetches a run | 0.7, three runs | 0.8, three runs | Mark |
|---|--:|---|---|---|
| Documents, over the first 280 s | 1,120 | 1.37 / 6.39; 1.30 / 5.27; 1.31 / 5.36 | 1.27 / 4.93; 1.31 / 5.13; 1.23 / 4.87 | p99 5.5, over 570 s |
| 200 KB in the first step | 1,000 | 1.20 / 3.69; 1.20 / 2.47; 1.20 / 2.34 | 1.01 / 1.66; 1.02 / 1.66; 1.00 / 1.66 | 0.9: **missed** / 2.7: met |
| 1 MiB from the launch | 500 | 6.24 / 14.6; 6.22 / 13.8; 6.17 / 10.9 | 5.63 / 10.2; 5.65 / 9.16; 5.57 / 9.48 | 3.5 / 7: **missed** |
| 50 KB on `pocket`, over 280 s | 560 | 4.25 / 10.5; 4.32 / 9.41; 4.30 / 8.65 | 4.77 / 8.40; 4.77 / 8.65; 4.75 / 10.3 | 5 / 12, over 570 s |

Six whole visits did not fit in the hour that the machine could be had for. So the first and last rows leave out both versions' slow ends, where 0.7 loses most, and do not show their marks.
**In a visit's first half 0.8 gains little:** the documents' p90 is worse, at 3.9 to 4.2 s against 3.1 to 3.7, and so is `pocket`'s median. The launch's p99 has only 500 fetches behind it.

## The third run among 3,000

**The question.** The second run's hosts were overloaded, and the timetable has changed since, for the sake of hiding. What does a visitor wait among 3,000 servers on the code that is released, and do lowered visits still make the tail?
One machine cannot carry that fleet behind a delay, so it needs the same 71 machines, for one visit's length.

It was 72ed4441, once, set up as the second run. No fetch of 6,422 failed. The hosts withheld a median of 6% of the cores, and 21 to 39% in the worst tenth of the readings. That is better than the second run's, and worse than the first's.

| Seconds | Fetches | p50 / p90 / p99 / last | 0.7, in the first run | Limit of the lane: p50 / p99 | Mark |
|---|--:|---|---|---|---|
| Documents, evenly over 570 s | 2,284 | 1.83 / 5.06 / **8.42** / 24.2 | 3.20 / 10.4 / 24.7 | 0.88 / 4.06 | p99 5.5 |
| 200 KB, 12 to 20 s after the launch | 2,000 | **1.45** / 2.18 / **3.63** / 17.8 | 1.98 / 3.76 / 8.33 | 0.74 | 0.9 / 2.7 |
| 1 MiB from the launch | 1,000 | **6.44** / 8.17 / **12.5** / 27.8 | 7.03 / 11.3 / 20.8 | 2.74 | 3.5 / 7 |
| 1 MiB in the ninth minute | 19 | **6.41** / 14.7 / 19.3 | 21.7 / 27.5 / 28.8 | 4.06 | p50 4.5 |
| 50 KB on `pocket` | 1,138 | **5.88** / 8.99 / **13.5** / 21.4 | 5.71 / 14.7 / 21.6 | 3.66 / 5.28 | 5 / 12 |

**At this size every mark is missed.** The number is a third of 0.7's, and 2.1 times its lane's limit.

**Lowered visits no longer explain the miss.** Of the 24 slowest documents, six were on lowered visits (four by the client's short windows, and two by a guard). Six more were asked for after 560 s, and met the low steps. Without both kinds the p99 is still 7.6 s.
Most of the others were megabytes on `jog`. The 198 of those took 4.95, 5.33 and 7.60 s at p10, the median and p90, where the lane needs 4.06. A tenth of the documents have that size, so the mark needs their p90 under 5.5.

So 1.3 s stands between a usual megabyte and its floor, where the simulator has 0.4. Its head comes after 1.2 s, of a limit of 0.4: couriers and holders are cold. The slow ones met six couriers or more.
Nothing that was tried closes that. What is left untried is longer tails at this size, scored for what a courier then sees, and keeping holders warm with a backoff.

## Old and new in turn, over whole visits

`waits.py here` among 60 servers, on a machine of 32 cores that was a quarter busy. 0.8 is the tree of 72ed4441 in the first two pairs, and 874dab91 in the third. No fetch failed.
The third pair's host was busy: the machine waited 2,263 and 3,629 core-seconds for it, against 8 to 178 in the other runs.

| Median / p99, s | Fetches a run | 0.7, three runs | 0.8, three runs | Mark |
|---|--:|---|---|---|
| Documents, over 570 s | 2,280 | 1.96 / 17.2; 2.01 / 16.6; 2.03 / 17.1 | 1.29 / 5.28; 1.29 / 4.84; 1.38 / 5.38 | p99 5.5: met |
| 200 KB in the first step | 2,000 | 1.20 / 2.75; 1.20 / 2.38; 1.22 / 2.40 | 1.09 / 1.78; 1.09 / 1.87; 1.15 / 2.05 | 0.9: **missed** / 2.7: met |
| 1 MiB from the launch | 1,000 | 6.26 / 14.4; 6.22 / 14.7; 6.28 / 14.2 | 5.99 / 10.4; 5.92 / 9.66; 6.13 / 10.2 | 3.5 / 7: **missed** |
| 1 MiB in the ninth minute: median | About 25 | 15.5; 15.7; 15.7 | 4.55; 4.56; 4.57 | 4.5: **missed** |
| 50 KB on `pocket` | 1,140 | 4.60 / 19.9; 4.59 / 18.1; 4.66 / 16.4 | 4.98 / 11.5; 4.97 / 11.9; 5.07 / 12.3 | 5 / 12: met twice |

**The gain is nearly all in a visit's last five minutes.** Until then the versions' p90 is about the same. 0.7's p99 is 17 s here, where the mark was set against 27.
**What got worse:** `pocket`'s median by 0.4 s, and the launch's p90 by 0.3 s in two pairs. The slowest single documents took 23, 10 and 18 s, against 25, 20 and 22.

With the host calm again, and once each, steady readers' added wait was 0.34 / 1.01 / 3.6 s (median, p99, worst) against 0.33 / 0.97 / 1.7. One pair cannot tell whether it rose.
A second of the burst cost servers 13.3 ms against 12.7, which is 20 ms for each MB against 13. An idle reader's cost 0.81 ms against 0.74.
`versus.py --visitors` was stopped for time before its last cases, on both versions. 100 MB took 234 s against 115, since 0.7's burst had carried nearly all of it.

## The fourth run among 3,000, with a trace

**The question.** Among 240 servers a trace blames cold holders and the gap after a dead courier. But there two holders in five are warm, and reads soon open every window.
Is that so among 3,000? And can its couriers keep two million connections, which [collapsed](warm-holders.md#why-it-was-removed) the first time? One machine cannot hold them, so it takes the same 71 machines, for a run before and a run after.

Both runs had a trace of couriers' reads and of each visitor's cells (`lane_use.py`), and one thread in each of a server's pools. "Before" is 5c53d416, which reads as 0.8 does. "After" adds [warm holders](warm-holders.md#the-second-attempt) and [a tail that runs on](bugs/b5600-a-dead-courier-left-a-gap.md).
It ran first, after 210 s of lighter visits that let its couriers connect. No fetch of 6,581 failed, nor of 6,568 before.

**Limits.** Each is one run. Hosts withheld 4 to 6% of the cores at the median, and up to 32% in the worst tenth of the readings. Lines were not capped, and there were no always-on readers, which these tunnels could not carry.
"After" padded a connection with 14 KB, where the final code has 32 KiB, and lacked the fix of [B3660](bugs/b3660-grown-window.md), which slows a block on a reused cold connection.

| Seconds: p50 / p90 / p99 / last | Before | After | The lane's limit: p50 / p99 | Mark |
|---|---|---|---|---|
| Documents, within 570 s | 1.81 / 4.66 / 7.01 / 22.5 | **1.49** / 4.27 / 5.82 / 23.7 | 0.88 / 4.06 | 1.3: missed / 6.0: met |
| Documents, within 595 s | 1.84 / 4.98 / 11.1 / 34.8 | 1.53 / 4.56 / 13.0 / 32.1 | 0.88 / 6.5 before, 9.1 after | |
| 200 KB in the burst | 1.46 / 2.06 / 3.21 / 11.1 | **1.24** / 1.61 / 2.49 / 4.80 | 0.74 | 1.1: missed / 2.7: met |
| 1 MiB from the launch | 6.40 / 8.12 / 10.3 / 18.5 | **6.04** / 7.79 / **10.4** / 17.3 | 4.7, with the beat | 5.5 / 9: both missed |
| 1 MiB in the ninth minute | 5.35 / 6.16 / 6.46 | 4.74 / 5.22 / 11.2 (of 26) | 4.06 | |
| 50 KB on `pocket` | 5.92 / 9.43 / 15.1 / 23.0 | 5.40 / 8.72 / 14.7 / 26.8 | 3.66 | |

The number is now 1.43 times its limit. The same code that gave 8.4 in the third run gave 7.0 here, so runs differ by as much as the gain. Medians agree to 0.02 s.

| Each phase: p50 / p90 / p99 | Before | After |
|---|---|---|
| At a courier, ms: until a block's holder is asked | 164 / 286 / 601 | 0 / 163 / 348 |
| From then until the block has come | 186 / 222 / 529 | 110 / 187 / 303 |
| A read of three blocks | 367 / 614 / 1,019 | 127 / 378 / 702 |
| Blocks that needed no dial | 7% | 88% |
| A document's head, s | 1.15 / 1.52 / 2.72 | 0.90 / 1.24 / 2.31 |
| A launch's first circuit | 2.56 / 3.37 / 5.96 | 2.58 / 3.45 / 5.93 |

| Documents that met: share; first answer, p50 / p90 s; lane idle after it | Before | After |
|---|---|---|
| The same tails | 26%; 1.00 / 1.13; 0.06 / 0.27 | 30%; 0.74 / 0.86; 0.08 / 0.30 |
| A change of tail | 45%; 1.02 / 1.17; 0.31 / 0.90 | 40%; 0.76 / 0.91; 0.24 / 0.62 |
| A lost tail | 10%; 1.03 / 1.25; 0.38 / **1.94** | 14%; 0.78 / 0.91; 0.24 / **0.69** |
| A change of leg | 12%; 1.04 / 1.35; 0.36 / 1.51 | 9%; 0.79 / 1.17; 0.34 / 1.51 |
| The visit's last steps | 6%; 1.16 / 6.46; 0.19 / 5.33 | 6%; 0.85 / 5.25; 0.28 / 5.61 |

**So "the rest" was** 0.16 s of dials, 0.11 of TCP's window and pace, 0.33 of ticks and heartbeats, and 0.35 of cover or repeated bytes at changes of tail and faults. The first two are nearly gone.

| % of each 20 s, p50 / p90 | Computing, of one core: before; after | Waiting for a core | Sending, of 1 Gbit/s |
|---|---|---|---|
| A guard | 0.2 / 1.1; 0.2 / 1.1 | 0.03 / 0.3; 0.03 / 0.2 | 0 / 0.3; 0 / 0.3 |
| A middle | 0.9 / 1.4; 1.1 / 1.7 | 0.3 / 1.1; 0.5 / 2.6 | 0.02 / 0.3; 0.04 / 0.3 |
| A courier | 1.0 / 1.6; **1.7** / 2.5 | 0.4 / 2.5; 2.0 / 7.0 | 0.05 / 0.1; 0.07 / 0.2 |

Disks were under 2% busy. Servers still wait for over 95% of the time. A courier's machine held 130,000 sockets in 3.7 GB, and was 45% busy in place of 29%, mostly in its tunnel.

**Why the last were last.** Within 595 s, all 24 of the slowest 1% were large files that met the low steps or the visit's end, in both runs. Within 570 s, ten of 23 were megabytes that the lane's rate explains, six met a failed relay or courier, and four a raid otherwise.

### What stands in the way

- **The medians: ticks.** The first answer takes 0.74 s, of a floor of 0.40. Each of seven servers holds a cell for a tick or a heartbeat, 40 ms on average. Shorter ones cost [processor time](relay-cpu.md), which has a mark too. A default server has several threads and half the heartbeat, which by calculation takes off 0.08 s.
- **The medians: restarts.** One courier in twenty restarts each minute here, and needs four minutes of this light load to reconnect. So 12% of blocks still dial. Among 240 servers, where 2% do, 200 KB takes 1.10 s.
- **The launch.** With a burst of 576 KiB/s its limit is 4.7 s. Ours is a chain of 1.5 s, half a beat, the tail's lead of 1 s, 0.3 s down and 1.9 s of sending, and the trace shows no idle part in it. Its p99 is frozen guards, and first tails that are lost and cost a beat. [Each remedy costs hiding](a-launch-traced.md#not-built).
- **The visit's end.** `jog` ends 560 to 580 s after the start, so by calculation 1.2% of all documents take over 6.5 s with no fault at all.
  Among 60 servers with round trips of 0 to 220 ms (`waits.py --share 0.4 here --path "--unequal --round-trip-ms 110"`, once, on eight cores), the p99 of 956 was **12.8 s** within 595 s, against a mark of 6.5, and 5.4 within 570. Only a timetable with no low steps meets that mark, and [they are already too short to hide in](bugs/b5601-the-low-steps-are-empty-half-the-time.md).
- **Another transport.** Over UDP with a key for each pair, every block would take one round trip, restarts or not. That is 0.03 s at the median of a read, and 0.25 at its p90.

### What failed

- **The first run collapsed, and that was half our own doing.** We gave servers 24 MiB, too little to save a roster of 3,000, so those that a raid restarted came back with half of it. Thirty seconds later the tunnels were full.
  Holders then sent twenty times the blocks that readers had asked for, and next to no read ended for nine minutes. With the roster saved it did not happen. That the fleet could not recover is [B5602](bugs/b5602-a-squeezed-line-never-drained.md).
- **`fleet.py up` admitted 1,436 servers in four minutes,** ever more slowly. Approving the other 1,500 as applications took two, so it now does that.
- **Counting on warm holders at a change of tail** (100 ms for them, not 300) left the idle time at 0.11 / 0.33 s, against 0.10 / 0.31, among 240 servers. It was not kept.
- **Not built: staggering the two tails.** A first tail of another length would show its courier that the client has just started. **Nor an order that names two couriers,** since a spying middle would pick the spy among them.

### Old and new in turn, among 240 servers

`waits.py --seconds 130 --share 0.15 here --servers 240`, on 32 cores that ran nothing else. 0.8 is f07b5093, and the other is b5a5c188. No fetch failed.
In 0.8's first two runs the machine waited 518 and 136 core-seconds for its host, against 3 to 16 in the rest.

| Median / p99, s | Fetches a run | 0.8 | With warm holders and tails that run on |
|---|--:|---|---|
| Documents, in the burst | 365 | 1.40 / 6.05; 1.33 / 4.98; 1.35 / 4.90 | 1.06 / 4.15; 1.05 / 4.86; 1.03 / 4.93 |
| 200 KB | 304 | 1.32 / 2.81; 1.34 / 2.40; 1.31 / 3.90 | 1.09 / 1.44; 1.08 / 1.63; 1.06 / 1.52 |
| 1 MiB from the launch | 152 | 6.22 / 9.26; 6.26 / 10.3; 6.20 / 9.64 | 6.01 / 10.6; 6.01 / 9.58; 5.89 / 9.99 |
| 50 KB on `pocket` | 185 | 5.11 / 9.64; 5.01 / 8.42; 5.07 / 9.21 | 4.78 / 8.33; 4.77 / 10.7; 4.80 / 8.42 |

Every median gains 0.2 to 0.3 s. Of the p99s, only that of 200 KB does.
