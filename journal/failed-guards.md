# What the slowest fetches wait for in 0.6 (B841, B842)

**Problem.** In raids the marks are a steady added wait p99 of 0.6 s, and a visitor's megabyte in 4 s at 80 ms. We took both tails to be readers whose guard had failed.

**Decision.** Two bugs are fixed, and **both marks are missed.** The rest of the gap would cost hiding, bytes or a new protocol.

Real runs had six cores of their own on a busy machine, and alternated, but for the last row of each table. That row is `f70b4722`, which also has the work on a visit's median. No fetch failed.

## Steady readers

| `bench --servers 60 --clients 400 --size-min 14KB --size-max 800KB` | Median, s | p99 of each run, s |
|---|---|---|
| 0.5 | 0.26 to 0.28 | 0.89, 0.99, 1.03 |
| 0.6 before | 0.33 to 0.38 | 0.98, 1.06, 1.46 |
| With B841 fixed | 0.34 to 0.36 | 1.05, 1.11 |
| Later code | 0.34 | 1.05 |

**Our guess was wrong: lost circuits now outnumber lost guards.** This is `raid_wait --first 100 --seeds 8`, where the p99 went from 0.82 s to 0.81.

| The raid hit | Median, s | Its parts, beyond a calm fetch | Of the slowest 1% |
|---|---|---|---|
| Nothing | 0.33 | | 0 |
| One circuit, killed | 0.41 | Asking again | 2% |
| One, frozen | 0.54 | And 0.3 s to notice, at half the rate | 28% |
| Both circuits | 0.67 | The same with no rate | 37% |
| The guard | 0.16 to 0.22 | The third circuit wins it back, unless the fetch ends first | 30% |

**The floor is about 0.7 s.** A calm fetch's p99 is already 0.54 s, and one fetch in ten must also wait to be sure of a silence. A [shorter tick](tick.md) would break the budget of 120 KB.

**B841.** A courier that froze just as its tail ended kept its last reads for 3 s, until the middle gave up. The client now gives up once the next tail is 0.2 s ahead. The worst wait after one frozen circuit fell from 4.0 s to 1.2.

Giving up a circuit after two missing cells, and not three, gave 0.77 s. It was not kept: the simulator has little jitter, and each false alarm begins a tail off the beat (B111).

## Visitors

| 1 MiB by key, behind `wide_area` | Median, s | p99 of each run, s | Simulator's p99 |
|---|---|---|---|
| Before | 3.08 to 3.15 | 6.9, 8.3 | 4.99 |
| [No warm links](one-guard-in-a-visit.md) | 3.08 | 8.5 | 5.50 |
| And B842 fixed | 3.10 to 3.24 | 6.6, 6.8 | 5.40 |
| The same with warm links | 3.17 | 6.4 | |
| Later code | 2.24 to 2.29 | 3.9, 6.2, 9.6 | |

A run has 115 to 172 fetches, so its p99 is its second slowest, and depends on whom the raids hit. We did not trace the two fetches behind the 9.6 s.
In the simulator, nine in ten of the slowest 1% had lost their guard. A frozen one adds 3.4 s:

| Step | Seconds | |
|---|---|---|
| Noticing the silence | 0.45 | From the timers |
| Dialling another guard, and waiting for the old one | 0.4 | Calculated. This is the price of B801 |
| Dialling the visit's link | 0.25 | Calculated |
| Handshakes with usher, middle and standby | 0.4, 0.65, 0.7 | Traced on real processes |
| Asking again | 0.6 | The same |

**B842.** On real processes over half of the traced standbys just missed the usher's step of 0.4 s, and came after 2.2 s. The visit gave them 2 s, and then dropped them to wait for a beat.
It now gives them 3.6 s, and that step is 0.48 s. At 100 ms in the simulator, the gap after a killed guard fell from between 3.8 and 5.2 s to 2.8.

| Not built | Would save, by calculation | Why not |
|---|---|---|
| Legs that are ready behind a warm guard | 2.4 s | It reopens B801. One such guard takes a spying tenth to 1.9%, past its mark |
| Resuming the legs at their usher, through the new guard | 1.8 s | The usher must keep and repeat cells, and learns two of the client's guards. It is the best next trial |
| Ordering the standby through the usher | 0.7 s | The usher would learn a courier |
| Dialling the visit's link beside the steady one | 0.2 s | Too little for one more connection |
