# One live guard, not two

**Problem.** Over half of the slowest 1% of fetches in a raid are readers whose guard froze, and who lose both circuits at once. With one
circuit on each of two guards they would lose half.

**Method.** "Try two live guards, each with one of the lane's circuits" built it, and "Go back to one live guard" removed it. All variants ran
side by side on a quiet 32-core machine, three times: `bench --servers 60 --clients 400 --fetches 1500`, and `--mode idle --servers 12 --clients 2000`.

| | p99 in raids, s | Worst, s | CPU there, ms | CPU at density, ms | A client's own CPU, ms |
|---|---|---|---|---|---|
| Version 0.2 | 0.95, 0.95, 0.98 | 1.4, 1.6, 3.4 | 8.7 to 9.3 | 0.97 to 1.06 | 1.6 to 1.8 |
| **One guard, with exact deadlines and pings** | 0.73, 0.77, 0.81 | 1.0, 1.6, 2.0 | 5.0 to 5.3 | 0.72 to 0.79 | 1.1 to 1.2 |
| Two live guards, with the same | 0.74, 0.76, 0.78 | 1.0, 1.1, 1.2 | 5.3 to 5.6 | 0.98 to 1.07 | 1.6 to 1.9 |

**Choice.** One. The p99 is the same, since twice as many readers lose a guard, and a small file is cut over both circuits and waits for the
slower. The worst fetch may be better with two. They cost a third more CPU, since a guard's cost is batches and not bytes.

**What the second guard learns.** A warm guard already knows the client's address, its lane, when it is online, and the middles of six spare
circuits. A live one also carries a circuit, which it can stall so that a courier recognises it. So the share of clients that a spy's guards and
couriers can match would nearly double: from 10% to 19% have a spying live guard, if a tenth of the guards spy.

These runs came before the short-lived circuit's life was halved and patience began to follow the round trip. With both, one guard gives 0.90 to 0.93 s.
The simulator does not show that loss (0.71 s), so we suspect that real round trips count as two ticks, which makes patience 0.3 s. That is not confirmed.

**Where the gain came from instead** is in [pocket.md](pocket.md).
