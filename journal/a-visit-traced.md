# A visit's megabyte, traced (B743, B830 to B833)

**Problem.** On real processes a visitor's 1 MiB took 3.2 s, where the simulator said 2.2. [We suspected](visits-waits.md) relays' heartbeats and ticks, and TCP's slow start. None was the main cause.

All figures are from release builds with 60 servers, 80 ms round trips and raids, on four to six cores that other work was kept off.

| Seconds | Mark | Before | Now, three runs |
|---|---|---|---|
| 1 MiB, median | 2, and 0.5 for the usher | 3.1 to 3.3 | 2.25, 2.29, 2.25 |
| Its p99, of 110 to 173 fetches | 4 | 6.2 to 7.6 | **9.1, 6.1, 5.2** |
| From the launch, median | 5 | 6.3 | **5.7, 5.7, 6.0** |

That is 9fa92332, with `bench --mode visits --files 7 --clients 30 --feeds 2 --follows 1 --grace 30s --duration 75s`. The earlier figures are from overloaded machines.
The runs below had 16 to 20 visitors, no feeds, and a temporary patch that logged every cell at every hop, and every read.

## The floor

A read crosses eight links and a holder's two, which is 0.4 s. The megabyte takes 1.19 s at the top rate, so the floor is 1.6 s.
But the key names only 492 KB, which last 0.56 s, and the head names the rest. Whatever a round trip takes beyond 0.56 s is paid twice.

| Medians, ms | Floor | Before | Now |
|---|---|---|---|
| Up four links | 160 | 277 | 278 |
| Holders | 80 | 160 | 143 |
| Courier to middle | 40 | 65 | 62 |
| Down three links; their p90s | 120 | 313; 808 | 241; 401 |
| From asking to the first byte | 400 | 941 | 772 |
| To the open head | 400 | 1,129 | 823 |
| To the last byte | 1,590 | 2,934 | 2,315 |

## What each change gains

Each figure is one run of 100 to 235 fetches. Like runs differ by about 0.05 s. No change moved the servers' processor time beyond its noise of 5%.

| Change | Median without | With |
|---|---|---|
| Keep BBR from stalling a link (B830) | 3.00 | 2.45 |
| A courier answers a flow in the order of its errands | 2.97 | 2.45 |
| Reads share a tail's last cells (B831) | 2.38 | 2.45: no gain shown |
| The first tail leaves half for the second (B832), from the launch | 6.2 | 5.8 |
| The head is also asked for alone, and bytes under way do not count against a tail | 2.47 | 2.32 |

**B830.** Every 10 s BBR cuts its window to four packets, for 0.2 s and a round trip. A link with 2 to 4% of slack needs about those 10 s to catch up, so a queue stood at each hop. The simulator has no BBR.
A link that has nothing unsent now starts BBR afresh every 4 s. One that is behind is left alone. No test covers this, since it needs a real delay, and it was not measured with lost packets.

**B831** showed in single traces as a round trip lost at a handover. We kept its fix for that.

| Not kept | Median | Servers' ms for each MB |
|---|---|---|
| As it was then | 2.45 to 2.47 | 57 |
| Ticks of 25 ms between relays | 2.37 | 61 |
| A heartbeat of 12.5 ms, as servers with several threads have | 2.34 | 69 |
| One of 1 ms | 2.20 | 92 |

Slow start delays a tail's first three cells by 20 to 55 ms.

## The usher stays

| Alternating runs, seconds | Median | p99 | From the launch |
|---|---|---|---|
| Three hops | 2.01, 1.98, 1.98 | 3.0, 4.0, 3.8 | 5.0, 4.8, 4.4 |
| Four | 2.32, 2.36, 2.34 | 6.5, 4.6, 4.5 | 5.8, 5.9, 5.6 |

It costs the median 0.35 s of the 0.5 that is allowed. It is also why the other two marks are missed. These runs lacked the later work on changes of guard, and one fetch on four hops took 35 s, which we did not trace.
A launch needs 1.35 s for its leg, 0.2 s for the order, on average 2 s for lead and beat, and 1.8 s for the file. So four hops cannot reach 5 s with this beat.

## `pocket` (B743)

| 50 KB, 16 visits of ten minutes, one run each | Before | Now |
|---|---|---|
| When the visit ends, median | 296 s | 380 s |
| Median while it runs | 4.6 s | 4.3 s |
| Median over ten minutes | 13.2 s | **5.7 s** |

Changes of guard did use up the budget, and most were paid twice, since the client went back a minute later. That ended when visitors gave up their warm links.
A flow also asked again with 1 s of reads left, on a round trip of 1.2 s. It now asks 2.4 s ahead.
A third of the ten minutes is on the steady lane, so that median is the visit's 80th percentile. A shorter opening for later links would add about 13 s for each change, and is not built.

## The observer is just over its limit on one link (B833)

`scripts/observer` now also watches the link to the usher, and the brief links to couriers that it used to skip. These are 12 runs of 500 s and two of each control, eight at a time on four cores. Half used the tracing build, with its log off.

| Link | AUC (95%); the limit is 0.55 | Runs told | Idle against idle | Faint control |
|---|---|---|---|---|
| Client to guard | 0.535 (0.50 to 0.57) | 10 of 12 | 0.51 | 0.96 |
| Guard to usher | 0.535 (0.50 to 0.57) | 10 | 0.54 | 0.98 |
| Usher to middle | **0.557** (0.52 to 0.59) | 11 | 0.54 | 0.95 |
| Middle to courier | 0.495 (0.46 to 0.52) | 7 | 0.49 | 0.93 |

**So the verdict is a failure, and it is not fixed.** The first six runs alone failed on the link before, with 0.553.
It may be chance: idle windows with sham labels score 0.54 there, and the strongest of 383 features has z = 3.9. That is the upper quartile of the gaps between the usher's batches, which is lower when busy.
But all three links that a guard times lean the same way. We found no cause, since a guard does the same work busy or idle. Holding a guard's batches again would not cover this link.
The next step is a larger recording with one run on each machine.
