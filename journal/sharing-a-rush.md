# Share a rush on the marks, and end the oldest visits first

**Problem.** Two million visitors come in an hour for one 20 MB report, half of them within ten minutes. The slowest 1% should have it in 300 s, or 400 s with a fourth hop. [The earlier rush](rush.md) was for a megabyte.

## The roofline

Take 1,000 servers of 125 MB/s in each house, and visitors who stay ten minutes. At the peak, with a tenth of the servers lost, each server has 1,111 clients and 1.85 newcomers a second.

| MB/s | Guard | Middle | Courier |
|---|---|---|---|
| The lanes' share | 112.5 | 87.5 | 87.5 |
| Visitors' steady links | 42.4 | 46.4 | 40.7 |
| Spare | 70.1 | 41.1 | 46.8 |
| One visit at 48 KiB/s | 0.112, half of it as usher | 0.060 | 0.054 |
| For how long each newcomer can have that | **338 s** | 370 s | 468 s |

A rate may not follow demand, so a visitor who has finished costs as much as one who waits. An equal share for all ten minutes is about 60 KB/s of file, or 330 s.
But a rate may follow the time since the start. So the oldest visits end first, and the others keep 82 KB/s over both links: **244 s.** Whoever asks over 94 s after the start loses 1.5 s for each further second.

The hot file is no limit, by calculation. Its 60 MB of blocks fit each courier's cache, and a holder sends 30 MB to fill them all.

## What was wrong

1. **The last step was too slow.** With the steady link it gave 65.5 KB/s, which is 305 s at best.
2. **Guards lent 9% more than middles had,** since a middle books more for a circuit than a guard does. A full middle ended a fast circuit for a slower one, and its link ran on with no tails.
3. **A guard ended a link whenever a newcomer came.** A watcher of the line saw the rate fall at a time of that client's own, and couriers saw a gap in a fetch. That is B702's leak, with another cause.

## Decision

On each mark a guard plans for as many newcomers as came since the last, and steps the fastest and oldest down until they fit. Relays further on displace nobody. `walk` is 48 KiB/s, and the dispatcher shares a fetch between links of unequal rates.

| Other option | Why not |
|---|---|
| Give each newcomer its bytes at once, on `sprint` for 20 s | Whoever pastes the key later gets only the steady lane: 610 s |
| `walk` at 40 KiB/s | By calculation a p99 of about 280 s against 290, and less hurt by an overload, but the median rises by 27 s |
| Steady circuits join `trot` too | A third more in mid-rush, but 80 s more of every calm visit without an usher. Joining only under load would let a guard mark a client |
| Middles tell guards that they are full | A middle could then move a client's rate (R8) |
| Ushers from all houses, couriers or middles | Visits would keep 75, 57 or 50% of their bytes, against 80% or more from guards |

## What failed

- **No room was kept for a first newcomer.** On a guard with room for two, the third got `jog` while older ones kept `sprint`.
- **A burst's latecomers got `walk` for good,** though the next mark would have made room. A newcomer now gets at least an even share, within the guard's own port.
- **One burst ended visits** for the sake of a second that never came. Ending one now takes two periods of newcomers.
- **A steady newcomer ended the oldest link,** which might be on its last step, while a faster one ran on.
- **A busy courier passed its bandwidth by 2.5%.** Its links padded on for up to a second after each tail of 4 s, unbooked. They now stop at once, which was done to save processor time.

## Figures

In all runs, 40% of the visitors ask at launch, and the rest after a random pause with a median of 20 s. That mix is a guess. Each reads the summary, and then the report.

`rush --visitors 300 --servers 18 --victims 9,10,11`, in the simulator, one seed. Ports differ fourfold, and the raid takes 17% of each house. A guard has only 20 to 90 clients, so luck matters far more than at the target.

| Seconds | Report: p50 / p90 / p99 | Summary: p50 / p99 | Refusals at middles | Middles' spare room lent |
|---|---|---|---|---|
| Before (`6a17d104`) | 288 / 356 / 406 | 3.8 / 19.5 | 5,145 | 89% |
| Steps on marks | 284 / 367 / 520 | 3.8 / 11.8 | 1,788 | 86% |
| And `walk` at 48 KiB/s | 254 / 391 / 537 | 3.3 / 11.3 | 1,586 | 87% |

These rows are from before the first four fixes above, and have no usher. **The report's tail got worse in this small, overloaded slice.** Our reading is that lending too much spread the shortage over everyone, and that it now falls on the clients of the unluckiest guards.

With those fixes and the usher, one run each, at the target's density:

| Seconds | Report: p50 / p99 | Summary: p50; from the launch | Lent: guards, middles, couriers | Steady added wait p99: calm, rush |
|---|---|---|---|---|
| Mark | 300, or 400 | 5 | 90% | 1.2 times |
| The same simulated slice | 257 / **510** | 3.9; 6.5 | **86**, 66, 55% | 0.84, 0.85 |
| `rush --visitors 400 --servers 12 --victims 0,1,2`, which loses 11% | 253 / **499** | 4.0; 6.9 | **88**, 66, 56% | 0.85, 0.81 |
| Real processes (`4bade4f7`), with no added delay | 249 / **468** | 3.2; 5.7 | **84**, 64, 53% | 0.59, 0.49 |

```sh
lanternshelf bench --mode rush --servers 30 --bandwidth 6.25MB --spread 4 --visitors 500 --clients 25 --files 6 --size-min 14KB --size-max 200KB --patience 7m --calm 45s --json
```

That machine had a load of 12 to 60 from other work. None of the 493 visitors was refused, and every byte was right. One still waited when the run ended.

| Second of that run | 36 | 168 | 300 | 432 | 498 | 597 | 729 | 894 |
|---|---|---|---|---|---|---|---|---|
| Visitors who wait | 41 | 118 | 166 | 182 | 205 | 240 | 163 | 17 |
| Visits' links | 41 | 152 | 244 | 312 | 273 | 272 | 255 | 248 |
| Guards' spare room lent, % | 70 | 83 | 89 | 91 | 88 | 94 | 84 | 81 |

**Two marks are missed.**

- **The report's p99.** We did not trace single fetches. After the raid, simulated visits had only four fifths of their tails, and guards had fewer links than the roofline allows. Visits that end early at unlucky guards are the other likely cause.
- **The lent share.** It is about 90% from the fifth minute. Before that, the room that is kept for 20 s of newcomers is a large part of the whole. It counts bookings, not bytes.

**Runs that failed.**

- A debug build behind `wide_area`, at a load of over 100, failed 603 of 605 reports and 3% of the steady fetches. Its servers did not answer status calls within 3 s, so they probably lacked processor time. **Lending counts only bandwidth,** and would not notice that.
- With 12 servers, losing one guard of four left 45 of 185 reports unfinished six minutes after the peak.
- Ports of 400 Mbit/s, with 3,200 visitors and 1,000 steady readers behind `wide_area`, kept 32 cores 82% busy at the peak. That run was cut off before it reported.
- 0.5 was not run.

## Projection

[A later run at the full density](a-rush-at-full-density.md#projection) replaces this, and answers most of the questions below.

Each server's load follows from visitors for each byte of port, which the slices keep at the target's value. The real one is a 2,000th of the target. Its median is within 2% of the roofline's 244 s, so we project about 250 s for 2 million.
For the p99 the roofline gives 280 s, and we measured 468. A guard's count of clients varies by 14% in the slice and 3% at the target, so the truth should lie between. That is not shown.

## For separate machines

Does a 4-core guard carry 1,100 clients and 112 MB/s, with links to 1,000 ushers and middles? And do steady readers keep their waits when a real port is 90% full? Loopback has no port, and a slice has only ten neighbours.
Twelve servers of 1 Gbit/s and four client machines answer the second question and half of the first. After [`fleet.py up`](rush.md) with `--bandwidth 1Gbit/s`, this has not been run:

```sh
python3 scripts/scale.py $FLEET --output results --files 20 --processes 2 --clients reader=25 --headline 20MB --calm 60 --rush 600 --after 400 --wave 60,660,6.7,600,0
```

## What is left

- A visit that has ended does not return when there is room.
- Guards learn of lost servers only from the roster. If one house loses more than the others, newcomers meanwhile wait for room there.
- A guard with room for a few visits keeps none free after a quiet period, so a newcomer may start a step below older visitors.

A slice of 30 such servers with 10,000 visitors in the peak needs about 200 cores. It would show whether the slow tail is the luck of small guards, or stays at the target's 1,100 clients for each.
A first such run had a p99 of 268 s, but its visitors still kept warm links, and its raid took only 7% of the guards' bandwidth. Does that hold when a full tenth goes silent, and 500 visitors must dial other guards at once?
