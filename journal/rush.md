# A rush of visitors

The plan was 300 servers with 200 Mbit/s ports and 12,000 steady readers, which needs about 150 machines. Only 18 could be had, so everything ran at a **tenth** of that: 30 servers,
1,200 steady readers, and a tenth of each rate of visitors. The load on each server is the same. Each relay has 10 neighbours and not 16, and each guard sees 5 addresses.

```sh
FLEET="--hosts ... --me ... --dir ... --guards 5x2 --middles 5x2 --couriers 2x5"
python3 scripts/fleet.py $FLEET up --capacity 1GiB --bandwidth 200Mbit/s --seeds 64 --threads 1
python3 scripts/scale.py $FLEET --output results --processes 2 --clients reader=120 --rest 40 --reporters 2 --join 40 --calm 690 --rush 600 --after 600 \
  --wave 90,210,0.1,200 --wave 210,330,0.2,200 --wave 330,510,0.4,200 --wave 510,690,0.8,200 --wave 690,1290,3.333,300,0 --wave 1290,1880,6.667,300,1
python3 scripts/scale_report.py results/*.json.gz
```

## The rehearsal found a tail

27 servers, at 3 visitors a second: median 1.78 s, p90 4.35 s, p99 31 s, and a p99 of 26 s even before the raid. There was room on average, so it was not capacity.

- A guard had room for about ten fast starts, and would end none under 6 s old. Arrivals bunch, so at times all ten were young, and the newcomer was refused for good. It now waits up to 6 s.
- An address counted as greedy with two loans and an eighth of the room. With ten places that is any two visitors behind one address. It now takes four, and a quarter.

The two runs differ in length and load, so they do not measure that change. Before the raid, the p99 was 26 s in the rehearsal and 12 s in the run.

## The run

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

## Where the test was the limit

The clients' machines were 70% busy at the end, and their timers up to 70 ms late. A tenth of the visitors had their own copy of the founding `network.toml`, which was up to 35 minutes old and not a month.
The stores were small, and the network lost almost no packets.

## Projection

The test fleet had 1/500 of the target's bandwidth, and in proportion 600,000 steady readers. It kept nine in ten visits fast at 0.4 a second, which is 720,000 an hour at the target. Its servers then sent
about 12 MB/s each, which on a 1 Gbit/s port is 155 TB a month. If 2 million readers only visit, twice a day for ten minutes, a visit costs the servers 205 MB x 3.1 + 420 s x 110 KB = 680 MB, and a volunteer sends 27 TB a month.
