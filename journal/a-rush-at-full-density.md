# A rush at the target's density

**Problem.** In [small slices](sharing-a-rush.md) the report's median was at the roofline's 244 s, and its p99 near 500. Nobody had traced why, and 32 cores could not carry servers of full size.

## The roofline

At the peak, with a tenth lost, a guard can give each newcomer 338 s of `walk`. It plans for 98% of that and ends visits only on marks, which leaves about 320 s.
The two files take 247 s, so only those who ask over 73 s after their launch should be slow. That is about 1% of the visitors, and the p99 should be 255 to 285 s.

## Why the slowest were slow

The simulator's `rush` now prints each slow visitor's guards, steps and missing tails.

- **B850. A visit ran on one leg for good.** When an usher refused the second, spares at other middles took all six of the link's places, and none of those may run beside the first. Now one gives way.
- **B851. Guards ended the oldest link, not the oldest visit.** Each step is a new link. So a visit that began on `walk` was ended after 120 s, beside one that had had 266. A client now gives its age in marks. A lie gains only what a new visit would.
- **Small guards are unlucky.** That remains, and fades with size.

| Report, p50 / p90 / p99 in seconds, one seed | Before | After |
|---|---|---|
| `--visitors 400 --servers 12 --victims 0,1,2`, which loses 11% | 253 / 354 / 482 | 254 / 282 / 347 |
| `--visitors 300 --servers 18 --victims 9,10,11`, which loses 17% | 257 / 388 / 542 | 256 / 302 / 466 |

The two fixes were not measured apart, and the later build also has B831 and B832. We had suspected the raid's victims, but they are only a ninth of the slowest 1% in the last run below.

## Does a 4-core server fill its port?

Yes. Three servers of 1 Gbit/s in each house, each on its own machine, took 3,282 visitors in three minutes. The busiest guard sent 880 Mbit/s of the 900 that lanes may have, with one core.

**But that run's waits were bad.** Steady readers' p99 rose from 0.96 to 7.4 s, and a visitor lacked a tail for 36 s on average. No fetch failed. We saw three possible causes, and removed them together, so their shares are unknown.

1. One guard's host withheld two of its four cores.
2. BBR stalled each link every 10 s (B830).
3. **B852.** A link between relays had half a circuit of slack, however many it ran, so queues stood. It now has 2%. In the next run two middles kept the old rule, and queued 50 and 60 ms against the others' 37 to 49. So this gains little on a healthy server.

## The slice

Thirty servers had ports of 400 to 1,000 Mbit/s, or 7 Gbit/s in each house, and a 4-core virtual machine each. Fourteen more machines ran the visitors and 336 steady readers. Round trips were 80 ms. One server of each house failed at second 450.

```sh
FLEET="--hosts ... --me ... --dir ... --guards 10x1 --middles 10x1 --couriers 10x1"
python3 scripts/fleet.py $FLEET up --bandwidth ... --capacity 512MiB
python3 scripts/scale.py $FLEET --output results --victims 15 5 25 --files 6 --processes 4 --clients reader=6 --rest 3 --reporters 1 \
  --headline 20MB --join 10 --calm 60 --rush 900 --after 10 --wave 60,660,11.67,600,report --wave 660,900,2.33,600,1
python3 scripts/scale_rush.py results/*.json.gz
```

| One run each | Mark | First: visitors with warm links, and 7 to 10% of a house lost | `f2666063`: 10.5% lost, the guard silently |
|---|---|---|---|
| Visitors in ten minutes; refused; failed | None refused | 6,977; 0; 0 | 6,942; 0; 0 |
| Report, p50 / p99 / worst, s | 300 | 250 / 268 / 509 | 251 / **285** / 410 |
| Summary, p50; of those who ask at launch, s | 5 | 3.7; 6.8 | **4.0**; 6.9 |
| Spare room lent: guards, middles | 90% | 94, 71% | **91**, 72% |
| Steady added wait p99: calm, rush, s | 1.2 times | 0.89, 1.11: **missed** | 0.92, 0.99 |
| The same in the ten minutes alone | | 1.21 | 1.05 |

Every byte was right. The first run's worst half-minutes for steady readers were those in which one guard's host withheld over a core.
Guards are the narrowest house. The lent share counts bookings, read every 10 s, and the two runs read at different times within a mark, so their difference may mean nothing.

| At the peak, 1 Gbit/s | Mbit/s | Cores | With the system and the tunnel | Most memory, MB |
|---|---|---|---|---|
| Guard, with up to 1,166 clients | 870 | 0.61 | 2.1 | 172 |
| Middle | 658 | 0.42 | 1.1 | 129 |
| Courier | 507 | 0.57 | 0.9 | 232 |

**A visit's megabyte cost 23 ms, against a mark of 8.** That is all the servers' 6.9 cores in the second minute, over the 300 MB/s that visits' links had booked. It includes the steady links and the reads.

**Limits.** Links were tunnels with packets of up to 60,000 bytes, almost no loss and no policer, so a port was only the server's own setting. Processors differ by up to a factor of two.
Of 33 machines, the three whose hosts withheld most ran no server, and the calmest were guards. Each server had only ten neighbours in a house. Those who came after the peak read one megabyte. 0.5 was not run.

## Projection

Two million is a projection. The slice had 992 visitors in ten minutes for each Gbit/s of a house, and then a fifth of that rate for four minutes.
The target's 1,000 Gbit/s is 143 such slices: 990,000 in ten minutes, and as many again in the other fifty. No server then has more clients or bytes than the slice's largest, and a fetch needs no central server.
So we project a median of 250 s, and a p99 of 270 to 290 s.

One thing does not scale so. With 1,000 neighbours, most visits have their links between relays to themselves, which costs more dials and batches. A 4-core server has room for about four times the processor time seen here, but that was not run.

## What is left

Servers still lend by bandwidth alone (B790). A guard whose host stalls it slows its own clients and those that it ushers.
