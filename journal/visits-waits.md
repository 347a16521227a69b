# Where a visit's waits go, and why no errand orders a whole range

All figures have 80 ms round trips and raids on a tenth of the servers.

## A failed courier

The first design orders a whole range from both couriers, and has the middle double one tail's rate when the other stops. That needs a new errand, a new frame, and twice the room booked for each tail.
We kept what there was: the client asks the other tail, and a standby takes over. It had two faults (B741). With no standby it waited 3 s for a silent courier. And it closed a sound leg for a spare at another middle, which could not run beside the first.

| `raid_wait --visit`, with an usher, seconds | Median | p99 | Share of the slowest 1% |
|---|---|---|---|
| Nothing was hit | 2.12 | 3.4 | 0 |
| One courier killed | 2.37 | 4.1 | 0 |
| One frozen | 2.65 | 3.6 | 0 |
| One frozen, before the fix | 2.50 | 6.0 | 21% |
| The guard frozen or killed | 4.7 to 4.9 | 5.6 | 78% |

The rows with a fault have about 30 fetches each. A later run gave 2.59 and 2.78 for the couriers, and 7% of the slowest. So a perfect range errand would save about 0.5 s in one fetch of twenty, and leave the p99 where it is. It is not built.
It would not save a round trip either, since only the head names the second stack.

## The marks

Real processes, `bench --mode visits` behind `wide_area`. The release builds ran twice on 32 cores of their own, but five networks ran at once, and that was a mistake: the load was 31 to 39.
0.5 ran at the same time, with its fast start on. Two runs of 0.6 with 20 feeds did not end within 350 s, so those below follow one feed.

| Seconds | Mark | Simulator | 0.5 | Now |
|---|---|---|---|---|
| 1 MiB in the first two minutes, median | 2 | **2.17** | 2.18 to 2.32 | **3.22, 3.23** |
| Its p99 | 4 | **4.99** | 4.2 to 4.7 | **6.2, 6.5** |
| From the launch, median | 5 | **5.20** | | **6.30, 6.34** |
| 12 hours' titles among 50,000 feeds, worst of 17 | 5 | | | 3.6 |
| A quiet feed's, worst of 25 | 15 | | | 9.1 |
| 50 KB on `pocket`, median over ten minutes | 5 | Under 5, with no raids | | **13.7** (one run, debug build, load over 100) |

**A megabyte is slower than in 0.5's fast start.** It needs 1.19 s at the top rate, which a line of 10 Mbit/s bounds, and two round trips that partly overlap.
[The usher](fourth-hop.md) adds 0.27 s in the simulator. Debug builds at a load of 100 gave 2.69 s without it and 3.33 with it, and 5.0 and 6.3 from the launch.
We did not trace the rest of the gap to the simulator. That lacks two things: relays that wake only every 25 ms, and TCP's slow start on a courier's link that is dialled for each tail.

**The p99 is a change of guard.** A new link needs 2 s for four handshakes in a row: guard, usher, middle and standby. Legs kept ready behind a warm guard should bring it near 3 s, for a second link in every visit.

**A launch** needs about 1.5 s for link and leg, and on average 2 s for the lead and the beat. A shorter beat would name the reader more often.

**`pocket`'s visit lasts 400 s at best,** so the median over ten minutes is the steady lane's 13 s once it loses 100 of them. Each change of guard now comes out of its budget (B610), and that run had 22 raids.
Its visits used 11.6 MB, where calm ones use 12.5. We infer that they ended early, and did not trace it. One new home of ten also lacked some stories after ten minutes.

**The titles were slow** because the middle's empty cells took the whole link while the first tail waited for its beat. A new leg now rests between them. Before that, a debug build's median was 7.3 s, and now it is 3.0.
Having the client rest instead would have shown the guard just when a courier answered.

**The run with 200 kept feeds does not hang.** With no added delay it ended in 7 minutes: 5 to post to 400 feeds, and 2 until the returning readers had every story. Both had their new titles in 0.3 s.
Behind `wide_area` on a loaded machine even 20 posts failed, with six reporters on `newsroom`, and took over two minutes on `desk`. So the set-up is the likely cause of that time-out.
