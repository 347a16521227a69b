# A rush of visitors

The full-size run had 304 servers with 200 Mbit/s ports and 12,000 steady readers, with 80 ms round trips. It took 102 virtual machines with 336 AMD EPYC cores: one for the stewards,
71 of 3 cores for the servers, and 30 of 4 cores for the clients. Run the first two commands on every machine.

```sh
FLEET="--hosts ... --me ... --dir ... --guards 34x3 --middles 20x5 --couriers 17x6"
python3 scripts/fleet.py $FLEET up --capacity 512MiB --bandwidth 200Mbit/s --seeds 64 --threads 1 --replace 4
python3 scripts/scale.py $FLEET --output results --files 40 --processes 2 --clients reader=200 --rest 40 --reporters 4 --join 30 --calm 340 --rush 600 --after 640 \
  --wave 40,70,1,200 --wave 70,100,2,200 --wave 100,160,4,200 --wave 160,250,8,200 --wave 250,340,16,200 --wave 340,940,33.333,300,0 --wave 940,1540,66.667,300,1
python3 scripts/scale_report.py results/*.json.gz
```

A tenth of the visitors came with a `network.toml` from before a quarter of the servers were replaced, which is [our model of a month](roster.md). The servers that left were real and were revoked.
Half of their addresses refused connections, and half said nothing. The file's date was not a month old, which no step of joining looks at.

## The full-size run

One run, at `ea227fd`. Waits are median / p90 / p99, in seconds. The ordinary visits doubled faster than a visit lasts, so their rows are half-minutes, named by the mean rate of the three minutes before.

| Phase | Visitors' plain wait for 1 MB | Count | Steady readers' added wait p99 | Lent, of the middles' spare room |
|---|---|---|---|---|
| Calm | | | 0.91 | |
| 1.3 ordinary visits a second | 1.70 / 1.86 / 2.2 | 38 | 0.91 | 16% |
| 2.0 | 1.73 / 1.82 / 1.9 | 77 | 0.93 | 27% |
| 3.2 | 1.79 / 1.95 / 4.4 | 103 | 0.91 | 45% |
| 4.4 | 1.87 / 4.3 / 4.5 | 143 | 0.92 | 63% |
| 8.1 | 3.4 / 5.2 / 22 | 247 | 1.34 | 84% |
| 10 | 4.8 / 8.4 / 23 | 328 | 1.19 | 85% |
| **20,000 in ten minutes, with the raid** | **1.92 / 2.88 / 23** | 19,978 | **1.18** | |
| Its half before the raid | 1.92 / 2.62 / 5.1 | 9,922 | 1.19 | 79 to 85% |
| Its half after the raid | 1.93 / 2.95 / 32 | 10,056 | 1.17 | 68 to 70% |
| Only those with today's file | 1.91 / 2.85 / 6.7 | 18,020 | | |
| Only those with the old file | 2.77 / 5.9 / 38 | 1,961 | | |
| All of them, counted from their start | 4.3 / 5.8 / 26 | 20,071 | | |
| 40,000 in ten minutes, on the 274 servers left | 6.6 / 31 / 38 | 39,672 | 1.48 | 71%, falling to 45% |
| Only those with the old file | 16 / 36 / 39 | 3,866 | | |

Every byte was right. No steady reader was refused, and none of their 400,000 fetches failed. Repair had replaced all 1,137 lost copies 20 s after the grace period.

- **One visitor of 62,000 failed.** It was one of the 20,000, and came with the old file five minutes after the raid, and had no circuit after 60 s. We do not know why.
- **Steady readers' p99 rose 1.3 times under the 20,000, and 1.6 times under the 40,000.** The limit is 1.2. See the control below.
- **The old file makes most of the 20,000's tail.** A fast link kept the paths that it had drawn from the old roster. `b0e9b31` draws them again, and has not been run in a rush.
- **After the raid a tail remains for everyone:** 18 s at the p99 with today's file. It was not traced.
- **Ordinary visitors who asked during the rush waited 29 s.** They had had their first seconds, and newcomers had taken the room.
- **The 40,000 stay for five minutes each**, so their steady lanes took 77% of what guards may fill. That leaves a guard about 3 MB/s for 0.7 visitors a second.
- The lent share leaves out feed circuits, which a middle counts as steady lanes. They would add about 4 points, and 10 under the 40,000.

## Where the test was the limit

In the rush the guards' and middles' machines were two thirds busy, and their hosts withheld up to half a core more. The servers used a third of that, and the kernel and the tunnel the rest. The clients' machines
were 70% busy, and their timers were up to 0.15 s late under the 20,000 and 0.4 s under the 40,000. Under the 40,000, steady readers changed guard in bursts of one or three guards' worth, as if a machine had stalled.

**The control.** The same program then ran 62 servers, with each server's load as in the rush before the raid, but with two guards or three holders to a machine (`--guards 10x2 --middles 7x3 --couriers 7x3`, nine machines of clients).
With 85 to 88% of the spare room lent, steady readers' p99 was 0.90 s against 0.94 s in the calm, and 1,460 visitors waited 1.75 / 1.88 / 2.8 s. So the machines are the likely cause of the rise.
That is not proved, since the control was also smaller, and so its middles were more evenly loaded.

Each guard saw only 30 addresses. The stores were small, and the network lost almost no packets.

## Projection

The fleet had a fiftieth of the target's bandwidth, and in proportion 600,000 steady readers. Nine in ten visits ran at full speed up to about 4 a second, which is 700,000 an hour at the target. Its servers then sent
12.6 MB/s each, which on a 1 Gbit/s port is 160 TB a month. At 10 a second, or 1.8 million an hour, nine in ten still got a megabyte in 8.4 s, and a volunteer would send 210 TB.
If 2 million readers only visit, twice a day for ten minutes, a visit costs the servers 205 MB x 3.1 + 420 s x 110 KB = 680 MB, and a volunteer sends 27 TB a month.

## Stepping down

**Problem.** In the first run, at a tenth of the size, the 20,000's p90 and p99 were 4.8 and 31 s. At 8 ordinary visits a second, over a tenth of the visitors waited 31 s. A trace of each visitor's fast link showed three things.

1. Newcomers waited up to 6 s for a place, since a high link kept its 1.1 MB/s that long, and most need it for 3.3 s. A link that was ended had nothing after it.
2. Links were ended 1.4 to 2.8 s after their grant. Our reading is that a few small loans made an address count as greedy, and that ending those freed too little, so its youngest link went too. Tests with few addresses provoke that.
3. Some ended links were granted again. The guard's `Close` could stay behind a batch of cells, and the client then took the end for a break.

**The design.** A guard still ends a link, but its client asks for the remainder at the next tier. The medium tier takes a third of the room, and 4.4 s for a megabyte. Remainders give way to newcomers, so a rush is no worse for them.
Requests wait in a line, and get the medium tier after 3 s in it. A greedy address keeps its three least expendable loans. Guards lend up to 97% and not 93%.

| 29 servers, one run each, with the raid | `db34344` | With these changes |
|---|---|---|
| Steady readers, and client addresses | 1,200 at 3, and up to 0.7 traced visitors a second | 1,500 at 6 |
| 3.3 visitors a second | 1.79 / 4.1 / 25 | 1.82 / 2.8 / 5.8 |

The two runs differ in more than the code, so this is weak evidence.

**Middles end old circuits too.** At full size a middle's number of guards varies by a quarter, so some are full early. A throwaway model of 300 servers gave newcomers a p90 and p99 of 2.9 and 7.0 s when a full middle refused them, and
1.8 and 3.3 s when it ended a circuit over 5 s old. That costs about three moves for each visitor. Only the second design ran at full size.

**Places.** Where bandwidth was not the limit, one address could hold every place for fast links. Places now count towards an address's share, as its rate does.

## The first run, at a tenth of the size

It had 30 servers and 1,200 steady readers on 18 machines, with the same load on each server.

In a rehearsal with 27 servers, at 3 visitors a second: median 1.78 s, p90 4.35 s, p99 31 s, and a p99 of 26 s even before the raid. There was room on average, so it was not capacity.

- A guard had room for about ten fast starts, and would end none under 6 s old. Arrivals bunch, so at times all ten were young, and the newcomer was refused for good. It was made to wait up to 6 s.
- An address counted as greedy with two loans and an eighth of the room. With ten places that is any two visitors behind one address. It now takes four, and a quarter.

The two runs differ in length and load, so they do not measure that change. Before the raid, the p99 was 26 s in the rehearsal and 12 s in the run.

One run, at `546d699`, with 80 ms round trips. Rates are given for the full size. Waits are median / p90 / p99, in seconds.

| Phase | Visitors' plain wait for 1 MB | Count | Steady readers' added wait p99 |
|---|---|---|---|
| Calm | | | 0.95 |
| 1 ordinary visit a second | 1.71 / 1.84 / 1.84 | 7 | 0.90 |
| 2 | 1.75 / 1.83 / 1.83 | 7 | 0.89 |
| 4 | 1.78 / 1.90 / 31 | 58 | 0.89 |
| 8 | 1.83 / 31 / 31 | 100 | 0.89 |
| 20,000 in ten minutes, with the raid | 1.81 / 4.8 / 31 | 2,087 | 0.91 |
| Only the 30 s after the raid | 3.3 / 23 / 31 | 118 | 1.05 |
| 40,000 in ten minutes, on the 27 servers left | 8.8 / 31 / 31 | 3,898 | 0.86 |

No reader was refused, no fetch failed, and every byte was right. Repair replaced all 1,582 lost copies within 20 s of the grace period.

- **A wait of 31 s is the steady lane.** At 8 a second the fleet is full, fast starts are shortened, and a visitor who asks late has none left.
- **The 40,000 stay for five minutes each**, so their steady lanes took 80% of the fleet, and left two places for fast starts at each guard.
- **Lent, of the middles' spare room:** 83% at the end of the ordinary visits, 79% before and after the raid, and 65% under the 40,000, where a guard's room is little more than two fast starts.
- **CPU.** In the rehearsal, servers used 1.23 more cores for 84 MB/s more at the guards: 15 ms for each MB. A sparse fleet costs far more, since most links between relays are then made for one circuit.
