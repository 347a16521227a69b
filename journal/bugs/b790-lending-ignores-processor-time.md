# B790: servers lend more to visits than their processors carry (open)

**Found by** [a rush on a debug build](../sharing-a-rush.md).

**Shown again.** Twelve real servers shared one core of a busy machine. Visitors came within 30 s, and each fetched 1 MB. Each row is one run. Every file came, and was right.

| Build | Visitors | Median, worst from the launch, s | Steady readers' worst, s |
|---|---|---|---|
| Release, ports of 125 MB/s | 150 | 7.7, 32 | 8 |
| The same | 320 | 55, 81 | 15 |
| Release, ports of 8 MB/s | 320 | 31, 50 | 5 |
| Debug, 125 MB/s | 200 | 36, 60 | 19 |
| The same, with the attempt | 200 | 39, 72 | 14 |

**Cause.** Servers lend more than their processor carries. In the second row only 19 fetches ended in 40 s. Lending less, by narrower ports, was quicker.

**Tried and failed.** A server whose timers were 40 ms late three times in ten cut its planned room for visits' links by a twentieth each second. The stall stayed, so this was not kept. It ends loans only on marks, which is probably too late.

**Eased.** A guard whose visits' links miss a quarter of their ticks for 3 s now plans for no more than they carried (`relay/strain.rs`). Newcomers get a lower step at once, and the others on the next mark. Nobody is refused for it.

| Twelve servers on one core, about 250 visitors, one raid; one run each | Failed fetches | A summary from the launch: median, worst, s | Steady readers' p99, s |
|---|---|---|---|
| Before | 71 of 464 | 48, 78 | 36 |
| After | 44 of 518 | 41, 62 | 21 |

That is `bench --mode rush --servers 12 --bandwidth 125MB --visitors 250 --report-size 1MB --duration 30s --patience 70s`. The runs were side by side on a busy machine, and their noise is unknown.

**Still open.** The three highest steps share one tick, and [a link's cost is mostly its ticks](../relay-cpu.md), so stepping down frees little. Ushers, middles and couriers still lend circuits by bandwidth alone.

**Test.** `visits::starved::b790_…`, for the guard's lending.

**On an uneven fleet** it is [the first thing that fails fetches](../pushing-a-rush.md). With 60 servers on two cores, guards kept 200 visits' links while nearly all circuits behind them had gone, so they freed too little for handshakes to end in time.
