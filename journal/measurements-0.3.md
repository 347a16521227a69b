# Measurements of version 0.3

These stood in the manual until it was shortened for 0.4, and are the baseline for later runs. A few are from early builds of 0.4: the column "Now" of the first table,
the feeds in the simulator, a steward's time for a signature, and the timeline.

## Waits and costs

These are release builds on one 32-core AMD EPYC virtual machine, which ran up to six test networks at once. Each figure is the range of three or more runs.
Costs are per reader-second, over all hops. Bold figures miss their target.

| Steady clients in raids | Target | Now | Version 0.3 | Setup |
|---|---|---|---|---|
| Added wait p99 on `reader` | 0.8 s | 0.75 to 0.79 s | 0.78 to 0.88 | A |
| Its p50 | | 0.25 to 0.27 s | 0.27 to 0.28 | A |
| Its worst fetch | 3 s | 1.0 to **3.4 s** | 1.2 to 4.3 | A |
| Sent, in that small and busy fleet | 130 KB | **134 to 136 KB** | 134 to 135 | A |
| CPU there | 5 ms | **5.3 to 5.6 ms** | 5.0 to 5.4 | A |
| Added wait p99 with 80 ms round trips and 0.5% loss | 2 s | 1.84 to 1.97 s; worst 3.7 to 6.1 | 1.99 to 2.11; worst 2.4 to 8.5 | A, far |
| On `pocket`, p99 | 4 s | 1.4 to 1.8 s | 1.8 to 4.8 | D |
| Its worst fetch | 10 s | 2.5 to 2.7 s | 6.3 to 77 | D |
| The same two, with E running beside it | 4 and 10 s | 3.1 to 3.6 s; 5.2 to 5.4 s | | D |
| The worst of 4,000 fetches of 1 MB on `pocket` | 15 s | 8.8 to 13.8 s; p99 4.5 to 5.5 | | E |

| Cost, measured on version 0.3 | Target | Measured | Version 0.2 | Setup |
|---|---|---|---|---|
| Sent on `reader`, at the target's density | 110 KB | **110.2 to 110.3 KB** | 114.4 to 114.7 | B |
| CPU there | 2.7 ms | 0.83 to 1.07 ms | 1.03 to 1.26 | B |
| Sent on `pocket` | 18 KB | 14.1 to 14.2 KB | | B |
| CPU on `pocket` | 0.25 ms | 0.17 to 0.22 ms | | B |
| `pocket` readers on one 4-core guard | 12,000 | 16,000, on 1.0 cores, 623 Mbit/s and 805 MiB; added wait p99 1.2 to 1.3 s (one run) | | C |

| Setup | Load |
|---|---|
| A | `bench --servers 60 --clients 400 --fetches 1500`: documents of 10 KB to 1 MB, while a tenth of the servers fail, twice |
| B | `bench --mode idle --servers 12 --clients 2000 --duration 35s`, which puts 250 circuits on a link between relays |
| C | 12 servers, with three of the four guards killed and the last pinned to 4 cores. Eight `bench --network --mode steady --lane pocket --clients 2000 --size-max 30KB --rest 30s` |
| A, far | A with `--files 40`, under `wide_area --loss-percent 0.5 --queues 8`, which delays and loses real packets |
| D | `bench --dir --mode flash --lane pocket --clients 3000 --size-max 500KB` on 60 servers. After 30 s, `testnet fault` kills three random servers and freezes three |
| E | The same with 4,000 clients and 1 MB. The victims are three middles and three couriers |

- A small fleet costs more because its links between relays carry only two or three circuits, and its couriers' caches start empty.
- In C no reader has warm links, and the guard has no `bandwidth` limit. A real guard of that size needs 48,000 descriptors. With a limit of 1 Gbit/s in a
  fleet of equal houses, it admits about 15,000 on `pocket`, or 1,900 on `reader`.
- Sending much less would show a relay when a reader is busy ([why](cover.md)).

The simulator gives a p99 of 0.65 s on `reader`, from `cargo run --release -p shelf-sim --example raid_wait -- --seeds 10 --clients 400`,
and 1.60 s with `--round-trip-ms 80 --loss-percent 0.5`. That program also says what the slowest 1% had lost.

## Feeds on real processes

What a follower on `reader` waits for, on real processes. The plain waits, beside the medians that Tor publishes for its public network:

| | Tor | Here, if it has arrived | If not |
|---|---|---|---|
| 1 MiB | 3 s | 0.01 to 0.02 s | 32 s |
| 5 MiB | 11 s | not measured | 160 s, by the lane's rate |

| Measure | Must | Aim | Measured, in each run | Setup |
|---|---|---|---|---|
| Open a 1 MB story that has arrived, with every server down, p99 | 0.1 s | 0.02 s | 0.003, 0.005, 0.005 s | News |
| The same with `fetch`, into a file | | | **0.027, 0.022**, 0.015 s | Commands |
| From edition to ready during raids, less size ÷ half the rate, p99: the reader is away | 60 s | 15 s | **32, 21, 21 s**; p50 4 to 8 | News |
| The reader keeps reading | | | **54, 46, 45 s**; p50 6 to 15. **116, 56, 53 s** in smaller runs, of which the first misses the limit | News; Busy |
| The client has just started, and is still checking its ten feeds | | | **116, 98, 96 s**, which misses the limit; p50 29 to 35 | Busy |
| One feed, and one 1 MB story | | | 13, 13, 12 s | Commands |
| Added wait p99 of other fetches during raids, while fetching ahead | no worse | | 0.98, 0.92, 0.74 s | News |
| The same for readers who follow nothing, in those runs | | | 0.90, 0.93, 0.84 s | News |
| Both again, with under 60 fetches in the first class | | | 1.12, 1.07, 0.87 s against 1.12, 0.78, 0.84 s | Busy |
| The busiest holder's calls of all kinds for one 10 KB story, with 10 and 100 readers a courier | 2 times | none | 52 and 53; 53 and 53; 65 and 61 | Headline |
| A newcomer sees the latest 20 of 10,000 entries | 10 s | 3 s | 0.8 s at worst; 0.9, 0.8, 0.7 s with `follow` and `stories` | Newcomer |
| The same, 5 s after following another feed | | | p50 **3.7 s**, worst **11 s** (one run, 100 entries) | Newcomer |

Feeds take turns at one circuit, and the reader's own fetches go first. That makes all the long waits here. After a start, checking ten feeds
takes 2.5 to 3.5 minutes at the median. The wait from a post to its edition is not counted.

| Setup | Load |
|---|---|
| News | `bench --mode news --servers 30 --clients 450 --grace 45s --duration 330s`, six at once on 32 cores. Each follower gets a story of 10 KB to 1 MB every 5 minutes. One who reads does so every 10 s, and a fifth of those reads are for files in no feed. A run has 22 stories, so its p99 rests on few of them |
| Busy | The same with 150 clients and 300 s |
| Commands | 20 clients, each its own process, on 21 servers. One server is killed and one frozen as the story appears. `fetch` runs 100 times |
| Headline | `bench --mode headline --servers 12 --size-max 10KB`, with 40 and 400 clients. Calls count from a second before the edition until all have the story |
| Newcomer | `bench --mode newcomer --servers 12 --size-max 100KB`, with 40 or 100 clients; then three rounds of five new clients |

All but News ran on a shared, overloaded 32-core machine. [The journal](news-benchmark.md) says which code each ran.

## Feeds in the simulator

Performance has the waits on real processes. The figures on this page and in the threat model come from the simulator, and take about half an hour:

```sh
cargo test --release -p shelf-sim feeds:: -- --include-ignored --nocapture
```

These are the waits from a client's start, with round trips of 80 ms and 20,000 other feeds. Each feed with news has two stories of 4 to 60 KB. The tests are in `visits.rs`.

| Every title, and every story | `reader` | `desk` | `pocket` |
|---|---|---|---|
| A new home follows 10 feeds | 2.6 s, 9.6 s | 3.9 s, 10.5 s | 18 s, 40 s |
| 30 of 100 kept feeds have news | 11 s, 28 s | 12 s, 29 s | 58 s, 142 s |

This is the wait from an edition until the story is ready, less its size over half the lane's rate. 40 `reader` clients follow 10 of 200 feeds each, and a tenth of the servers fails halfway.

| Each reader gets a story | Median | 90% | 99% |
|---|---|---|---|
| Every 300 s | 3 s | 6 s | 22 s |
| Every 100 s | 3 s | 16 s | 52 s |

On 200 seeds with racing posters, lying servers and crashes, every post succeeded, and no follower saw a forged, lost or reordered entry.

## Copies of a story

Whoever has a key can list the servers that hold the file. `feed post --copies N` publishes the story again until it has N copies that share no stripe,
as far as the network has enough of them. The page gets as many, and every later notice still names it. A follower moves to the next copy when one fails.

Only the feed says that the copies are alike. So `fetch` never swaps one key for another: `stories` shows the key of the copy that has arrived, and `--json` lists the `other_keys`.

The table gives the fewest servers whose loss hides every copy, as found by a search that knows every key. A cleverer search may need fewer, so leave a margin.

| Copies | 1 | 6 | 8 | 10 | 16 | 20 | 24 |
|---|---|---|---|---|---|---|---|
| 1,000 servers, a story of 1 MB | 21 | 95 | 116 | 136 | 182 | | |
| 1,000 servers, 8 MB | 20 | 89 | 110 | 131 | 174 | | |
| 3,000 servers, 1 MB | 23 | 118 | 149 | | 265 | 318 | 357 |
| 3,000 servers, 8 MB | 23 | 110 | 144 | | 250 | 297 | 335 |

So **a tenth of the fleet takes 8 copies to outlast at 1,000 servers, and 24 at 3,000** (20 for a small story). Against 100 of 3,000 servers, 6 are enough.

## Against Tor and Tahoe-LAFS

Each peer ran on loopback on a quiet 8-core machine, and `scripts/versus.py` then ran 60 of our servers on the same one. Tor 0.4.9.11 was a private
network of 15 relays, and Tahoe-LAFS 1.20.0 had 10 servers at 3-of-10. Two figures with a slash are for Tor's Vanilla / KIST schedulers. Peers' figures
are medians of three. Ours are the range of the runs on that machine, and our three 10 KB rows and the 1 MB fetch on `reader` come from one machine.

| Measure | Peer | Ours | Goal |
|---|---|---|---|
| Relay CPU per GB, a hop | Tor: 8.3 to 8.7 / 15 to 18 s | 3.7 to 6.0 / 4.6 to 6.9 s | half: **missed** by middles against Vanilla |
| The same for all servers, with storage | Tahoe-LAFS over Tor: 98 / 122 s | 54 to 58 / 34 to 39 s | |
| Anonymous fetch of 100 MB | Tahoe-LAFS over Tor: 8.9 / 17 s | 1.6 to 1.9 s | half: met |
| | Tor alone: 2.3 / 8.2 s | 1.6 to 1.8 s | half: **missed** against Vanilla; the lane's rate alone takes 0.99 s |
| The same, a server in use frozen midway | Tahoe-LAFS: 62 s; over Tor 70 / 78 s. Tor alone never finished | 1.7 to 3.5 s | a tenth: met |
| 10 KB, a later relay in use frozen | Tor: 9.9 to 20 / 10.5 s | 0.5 to 0.7 s | a third: met |
| 10 KB, the guard frozen | Tor: 34 / 35 s, and one of six timed out | 0.7 to 2.4 s | a third: met |
| Memory of an idle server | Tor: 76 MB; Tahoe-LAFS: 92 MB | 15 to 19 MB, and up to 23 after heavy work | a third of Tor's: met |

Our relay figure is for an idle `archive` lane, whose cover costs a relay the same as data. Where we lose:

| | Peer | Ours |
|---|---|---|
| An idle client's traffic | next to none | Its lane's rate, for as long as it runs |
| Fetch 10 KB | Tor: 0.05 / 0.10 s; Tahoe-LAFS over Tor: 0.09 / 0.12 s | 0.4 to 0.5 s on `reader` |
| Fetch 1 MB | Tor: 0.06 / 0.14 s; Tahoe-LAFS over Tor: 0.25 s | 31 s on `reader` and 2.1 s on `desk`, unless it was fetched ahead |
| Publish 1 MB | Tahoe-LAFS over Tor: 0.4 / 0.8 s | 2.5 to 2.8 s on `desk` |
| Publish 100 MB | Tahoe-LAFS over Tor: 10 / 49 s | 27 to 30 s on `newsroom`, by its rate |
| Disk for each byte of a large file | Tahoe-LAFS: 3.3 | 4.5 |

## The monthly bill

For 30 days without a break, before TCP and IP headers.

| Who | Traffic |
|---|---|
| A reader on `pocket` | 11.4 GB down and 1.5 GB up, or 18 MB an hour |
| A reader on `reader` | 91 GB down and 10 GB up, or 140 MB an hour |
| A reporter on `desk` | 1.4 TB each way, or 3.9 GB an hour in all |
| A volunteer, with 2 million on `reader` and 3,000 servers | 170 to 200 TB sent, and about as much received |
| A volunteer, with a tenth of them online | 17 to 20 TB each way |

A volunteer therefore needs an unmetered port, or a `bandwidth` limit that suits the plan.

## Runs across machines

These are the runs across machines. The *added wait* is as in performance. The machines were AMD EPYC virtual machines,
whose speeds differ by up to a factor of two. Their packets cross a software tunnel that uses their own cores.

| Measure | Must | Aim | Measured |
|---|---|---|---|
| Real clients online at once | 200,000 | 500,000 | 252,000, which misses the aim |
| Readers on one 4-core guard with a 1 Gbit/s port | 12,000 | 16,000 | 16,000 on `pocket`, on loopback and in three processes |
| Added wait p99 in raids, with 80 ms round trips and 0.5% loss | 2 s | 1.2 s | 1.94 and 2.27 s: **missed** in one run of two |
| Publish 1 GB on `newsroom` | 260 s | 245 s | 288 s on loopback, and 335 to 359 s with 80 ms round trips: **missed** |

## The large run

One run had 329 servers and 252,000 clients on 246 machines, with 80 ms round trips between any two. A tenth of the clients were on `reader`, and the
rest on `pocket`. Each had its own links and circuits, and followed 10 of 200 feeds. They fetched at the target's rate, while 20 reporters published
and posted a story every two minutes each. Then:

1. Everyone asked for one new 1 MB file, within ten minutes.
2. Halfway through, 32 servers failed for good: half were killed and half frozen.
3. After the grace period of five minutes, repair ran.

**No fetch failed, nobody was refused, and every byte was right.** 24,400 clients changed guard within 20 s of the raid, and at most 98 were without
a circuit. Repair had copied all 70,744 blocks 20 s after the grace period. A census then found three copies of every block of the 10,155 stripes.

| Added wait p50 / p99 / worst, s | Count | Before the raid | Through it | After it |
|---|---|---|---|---|
| The new file, on `reader` | 25,200 | 0.70 / 1.05 / 2.0 | 0.74 / 2.4 / 7.7 | 0.70 / 1.9 / 4.2 |
| The new file, on `pocket` | 226,800 | 1.5 / 3.1 / 4.6 | 1.9 / 4.6 / **194** | 1.7 / 3.8 / 10 |
| Other files, on `reader` | 120 | 0.6 / 0.8 / 0.8 | 0.7 / 1.2 / 1.2 | 0.6 / 1.3 / 1.3 |
| Other files, on `pocket` | 678 | 0.8 / 2.6 / 3.5 | 1.0 / 3.1 / 3.1 | 1.0 / 2.7 / 3.1 |
| Publishing a story on `desk` | 105 | 1.9 / 2.4 / 2.4 | 2.5 / 4.6 / 4.6 | 2.6 / 5.4 / 5.4 |
| Posting it | 105 | 4.3 / 5.9 / 5.9 | 4.8 / 6.7 / 6.7 | 5.9 / 9.3 / 9.3 |
| From its edition to ready, on `reader` | 117,130 | 3.8 / 34 / 63 | 4.5 / 41 / 358 | 3.4 / 34 / 294 |

"Through it" means overlapping the 30 s after the raid. The new file takes 31 s on `reader` and 244 s on `pocket`, before the added wait. Stories get half a lane.

- **Stories on `pocket` fell behind.** They give way to the new file, and each circuit serves only one feed. The median wait was 42 s before the raid
  and 285 s through it. Of all 1,168,903 stories that were due, 86,801 were listed but not ready at the end, and 85,231 were not yet listed.
- **The 194 s** came from a fault of version 0.3, which [distrusted an honest courier](interruptions.md). The p99.9 of those fetches was 7.6 s.

![The tail of the added wait for the new file](waits.svg)

| One process in the five minutes after the raid, mean / most | Cores | Sent, Mbit/s | Memory, MB | Sockets |
|---|---|---|---|---|
| Guard, with 2,650 clients | 0.31 / 0.41 | 181 / 201 | 289 / 319 | 8,006 / 8,202 |
| Middle | 0.15 / 0.24 | 169 / 263 | 106 / 153 | 244 / 280 |
| Courier | 0.26 / 0.40 | 149 / 236 | 258 / 539 | 399 / 422 |
| Steward | 0.03 | | 25 | 337 |
| 1,000 clients | 0.39 / 0.49 | | 551 / 573 | 3,162 / 3,203 |

Couriers' caches answered 99.5% of their block reads. A holder had up to 773 sockets during repair.

### Where the test network was the limit

- The tunnel and the kernel took four times the CPU of the guard beside them. One machine passes about 40,000 packets a second each way, so it
  was given 2,400 to 3,000 clients. That, and the machines at hand, set the size of the run.
- On guards' machines that the tunnel nearly fills, waits are [several times longer](large-run.md).
- The tunnel's packets hold 60,000 bytes, and it lost next to none. A real network has more packets.
- A thousand clients share a process and one copy of the roster. They held each other up for as much as 1.1 s, at the raid and when the roster changed.
- The stores were small: 107 MB a holder. repair and storage cover full ones.

### Running it

Run both commands on every machine, with `FLEET` set to `--hosts LIST --me NAME --dir DIR --guards 105x1 --middles 28x4 --couriers 28x4`.
The first host has the stewards and reporters, and the last 84 have the clients. Then gather the files in `results`.

```sh
python3 scripts/fleet.py $FLEET up --capacity 512MiB --seeds 4096 --threads 1
python3 scripts/scale.py $FLEET --output results --processes 3 --join 100 --calm 60 --after 275
python3 scripts/scale_report.py results/*.json.gz
```

## One guard

16,000 `pocket` readers, with their 32,000 warm links, took 1.5 cores, 790 Mbit/s and 1.3 GB. All joined within 40 s and then fetched 40 KB within 10 s,
with an added wait p99 of 1.6 s and no failure.

This is one run, on loopback on a busy 32-core machine, since the tunnel cannot pass so many packets. A process there may have only 20,000 sockets. So the
guard was three processes on the same four cores, each with a third of the bandwidth.

## Delay and loss

60 servers on nine machines served 400 readers from a tenth, with `fleet.py raid` and `bench --network`. Packets held 1,500 bytes. Two runs had 4,065 and
2,689 fetches near raids. Their added wait p50 was 0.81 and 0.89 s, and their worst 2.6 and 3.5 s. Such a path needs TCP BBR ([why](congestion.md)).

A 1 GB publish needs 238 s just to download its randomizers. The loopback figure is one run of `scripts/versus.py --gigabyte` on an overloaded machine. The others
are from publishes during the large run.

## A projection: 2 million readers on 3,000 servers

No such fleet has been run. It would have 2,000 clients for each server of a house, and the large run had 2,250 to 2,400. Each server has 16 neighbours
at any size. So the table scales that run's figures down a little.

| For one server, with a tenth down and everyone fetching | Guard | Middle | Courier |
|---|---|---|---|
| Cores, of 4, without the kernel's work on arriving packets | 0.26 | 0.13 | 0.23 |
| Sent before TCP and IP headers, Mbit/s | 150 | 150 | 130 |
| Memory, MB | 240 | 95 | 230 |

That is with a tenth of the readers on `reader`. With all of them there, ports are the limit: by calculation, 1 Gbit/s each admits about 1.9 million, and keeps
room for a raid.

Some costs do grow with the fleet. Holders add the index of a full store, and may call up to 2,000 other holders. Each client takes a larger
roster, and hears the notices of all feeds.

## The history check

Real clients on four lanes fetch new random files of 10 KB to 8 MB, with skewed popularity. Reporters with rationed passes publish them, and a quarter
of the publishes are killed and repeated. Three machines post to two feeds, which four clients follow, and a thief tries copies of a used-up pass. Each command
prints a verdict for each promise, and takes 4 to 9 minutes. Cuts need root and nftables.

```sh
cargo build --release --bins --example evidence
scripts/check_history.py raids 300.jsonl  --servers 300
scripts/check_history.py raids 1000.jsonl --servers 1000 --capacity 8MiB
scripts/check_history.py raids full.jsonl --servers 60 --capacity 12MiB
scripts/check_history.py ambush ambush.jsonl
scripts/check_history.py crowd crowd.jsonl
```

`raids` hits a tenth of the servers five times, for 12 or 35 s: twice across the fleet, then each house alone. The clients' own guards
and up to all three stewards are among the victims. They are killed, frozen, slowed, cut off both ways or one way, wiped, or rolled
back to an old disk. Then every process is killed just after a key is returned, and last a tenth is lost for good while nobody reads.
`ambush` publishes 2 MB seven times, and each time strikes the file's holders, the guards or everyone, just after the key.

Every promise was kept in these runs, one of each, **but for R22 in `ambush`**: a file of 16 stripes that was killed and resumed while 6 of 40 holders were frozen paid 20 tokens.
The judge allows 18. The grace period is 20 s and repair is not capped.

| | 300 servers | Full network | `ambush` | 1,000 servers | 1,000 on 20 machines |
|---|---|---|---|---|---|
| P1: keys, each with 3 copies of every block | 111 | 53 | 80 | 111 | 134 |
| P2: fetches and opened stories, all exact | 1,504 | 1,529 | 904 | 1,489 | 2,148 |
| P3: fetches with up to a tenth down | 574 | 613 | 372 | 603 | 535 |
| P3: their added wait, median / p99 / worst, in s | 0.3 / 4.2 / 11.7 | 0.3 / 1.9 / 7.1 | 0.3 / 3.8 / 5.2 | 0.3 / 4.5 / 8.9 | 1.0 / 4.5 / 6.0 |
| P4: 3 copies again within, in s | 33 | 25 | 27 | 54 | 55 |
| P5: stores and logs searched, with nothing found | 100, 300 | 60, 60 | 60, 60 | 100, 1,000 | 1,000, 1,000 |
| P6: largest difference between busy and idle | 1.8% | 1.0% | 1.4% | 1.7% | 1.0% |
| P6: links that busy clients opened / expected by chance | 87 / 90 ± 4.9 | 106 / 103 ± 4.7 | 79 / 75 ± 5.0 | 126 / 124 ± 6.1 | 148 / 146 ± 6.6 |
| P7: copies that moved, with none evicted | 1,831 | 3,301 | 1,136 | 2,439 | 4,121 |
| R18: posts confirmed, none forged, lost or reordered | 35 of 35 | 10 of 26 | 19 of 19 | 33 of 33 | 39 of 39 |
| R19: worst time from edition to ready on `reader` / for a new follower, in s | 20 / 37 | 17 / 19 | 14 / 19 | 21 / 31 | 26 / 68 |
| R22: stripes paid for / tokens lost in faults | 290 / 1 | 127 / 0 | 222 / 8 | 306 / 0 | 399 / 0 |
| R22: a thief's publishes that got a key | 1 of 9 | 0 of 10 | 0 of 4 | 0 of 8 | 1 of 17 |

The added wait is a fetch's time less size ÷ lane rate. The posts that were not confirmed were told that the network is full. A thief got a key only after
every server had restarted at once. No reading found a block on a guard, and no home held a title, key or address.

The first three columns each ran on an 8-core AMD EPYC virtual machine, and the fourth on a shared one with 32 cores. The last two predate two changes to what repair admits;
[the journal](history-checker.md) has the commits.

`crowd` sends ten times more clients than the guards admit. With room for 20, 990 were told "network busy" within 12 s. Long fetches got at least 95% of their lane, and no server passed 34 MiB.

### On separate machines

Twenty 6-core virtual machines ran 50 servers each, and another ran the clients. They were in three sites, 80 to 150 ms apart by round trip, with 0.2% loss each way. Their traffic
went through tunnels with packets of up to 60,000 bytes, so loss hurt less than on the internet, and their processors may differ in speed. After five raids, two machines
at a time were cut off, cut off one way and then the other, slowed, and left without power, which drops unflushed writes. Then all lost power, and last two were lost for good. No transfer or post failed.

```sh
# In 0.4, the first fault must wait until 195 s after the record's `twins` lines, about 7 minutes in.
# On each machine. Leave out --place and `start` on the clients' machine.
target/release/examples/evidence found net IP0 ... IP19 --place N --seed WORD --servers-each 50 --capacity 24MiB
scripts/check_history.py start net
# On the clients' machine. It needs three minutes before the first fault. END and FIRST are Unix times.
scripts/check_history.py load load.jsonl net --servers 1000 --until END &
# On each of the others.
scripts/check_history.py strike part-N.jsonl net --servers 1000 --at FIRST
# Before and after each fault that you make yourself. Call a power cut `power`.
scripts/check_history.py note load.jsonl cut $(seq 0 99)
scripts/check_history.py note load.jsonl mend $(seq 0 99)
# On every machine, stopped ones too: after each power cut and before `start`, and after the last loss.
scripts/check_history.py read part-N.jsonl net ROUND
# At the end.
scripts/check_history.py recall load.jsonl net
scripts/check_history.py read part-N.jsonl net last --seize
scripts/check_history.py judge load.jsonl part-*.jsonl
```

## Simulated seeds

`seeds run 10000 --first 1000000` in the simulator covers 269 simulated hours, 73,278 faults, 47,745 publishes and 156,523 fetches, in 6 minutes on 64 cores.
**Two seeds fail**, 1002966 and 1006988: both of a client's couriers lie that the network is full, and the publish believes them. No seed gave a wrong byte or lost a block.

Repair has the figures at a full fleet's pace.

## Room

`scripts/publishing.py` measures these on real processes, on one 32-core AMD EPYC virtual machine.

| Case | Result |
|---|---|
| 100 MB into 58 MB of room, then 10 KB | Refused in 3.8 s, with no block written. The 10 KB is saved |
| 20 `desk` reporters publish 6 MB at once into 106 MB | 16 saved, which is all that fit. The others are refused within 7.5 s |
| 4 reporters publish 1 MB after 1 MB into 95 MB | 90 saved. Refusals come within 4.5 s |
| 20, then 60 `newsroom` reporters publish 8 MB at once on 12 servers; three runs | 25 to 27 MB/s, then 31 to 38 MB/s. Each block is written 3.00 times |
| Peak memory with those 60 | **Couriers 128 to 178 MB**, middles 54 to 95 MB, and guards 69, 80 and **393 MB**. The aim is 150. On `desk`, no server passed 68 MB |
| 4 GB of zeros | The client peaks at 49 MB |

## Repair

`scripts/repair.py CASE` runs one case on real processes, and prints each figure against its limit. It needs
`cargo build --release --bins --example evidence` and Python 3.11.

| Case | What happens |
|---|---|
| `capped-even`, `capped-holders`, `capped-house`, `capped-wipe` | 6 of 60 servers are lost at random, among holders or in one house, or one is wiped. A holder may move its own data in 2 hours. Each takes half an hour and 4 GB in `TMPDIR` |
| `storm`, `thrice` | A tenth is lost while 1,000 readers fetch, or three times in a row |
| `disks`, `refill` | Empty, old, rotted and read-only disks; one wiped server with no cap |
| `full` | Three times the capacity is offered, and then a tenth is lost |
| `outage` | 30% and 50% are down, and return |
| `scale-100`, `scale-300`, `scale-1000` | One server's calls at rest and after a loss |

These are the times until every block has three copies again, with a grace period of 300 s. P4 allows 1,800 s. Each is one run on real processes, and
a pair is two builds of the present repair.

| Loss | Seconds |
|---|---|
| Six servers at random | 1,629 with five holders among them; 1,218 with three |
| Six holders | 1,632; 1,662 |
| Six of one house | 1,638 |
| A wiped disk | 1,325; 1,296 |

The other cases have [figures from version 0.2](measurements-0.2.md#raids-storms-and-full-disks) only, whose repair was different code.

`cargo run --release -p shelf-sim --example repair_pace -- holders 60 400 1` runs a capped case on the simulated clock, where the slowest took 1,750 s.
storage has the figures for full-size disks.

## A store's start-up time and memory

The index takes 12 bytes a slot, and 4 more for each block. With a million blocks a server answers 0.11 to 0.24 s after it is started, and uses 32 MB.
That is five starts with a cold cache, on a store with a real table and no slot contents:

```sh
cargo build --release && cargo run --release --example restart -- /tmp/new-folder 1000000 --sparse
```

## Device writes

Each copy takes two writes, of its slot and its table page, and each put adds two flushes. In a 50 MB publish on 12 or 60 servers, a loop device counted
40 KB in 2.0 to 3.2 requests for each copy on ext4. With no journal it was 42 to 45 KB in 2.6 to 4.3. The example `device_writes` measures a store alone.

## Full-size disks

No real store of this size has been measured. In `cargo run --release --example full_disk -- --holders 6 --minutes 10`, six holders have made-up disks of 10 million
blocks each, and one is lost. The 32 cores were overloaded, so the read times are mostly waits for a core.

| The busiest holder | Core | Disk operations a second | Memory at the peak | Reads: median, p99 |
|---|---|---|---|---|
| At rest | 0.2% | 16 | 335 MB, while starting | 1.1 ms, 21 ms |
| Behind 64 whole-ring digests | | | | 2.2 ms, 17 ms |
| The first ten minutes of repair | 31% | 1,700 | 610 MB | 5.1 ms, 30 ms |

Repair moved about 500 blocks a second on each holder, and reached its cap of 300 Mbit/s (1,140) only when the other work eased. By calculation, the
churn of 3,000 servers makes such a disk read 3,100 labels an hour.

## The roster's cost

From `cargo run --release -p shelf-net --example roster_figures -- SERVERS STEWARDS`, on one core of a shared virtual
machine. In *churn*, each hour 0.5% of the servers go silent and return, and one in 3,000 is replaced.

| | 3,000 servers, 5 stewards | 1,000 servers, 3 stewards |
|---|---|---|
| `network.toml`, and the time to read it | 1,436 kB, 37 ms | 288 kB, 9 ms |
| The ring in memory, and the time to lay it out | 6.2 MB, 24 ms | 2.1 MB, 8 ms |
| The fullest server's share, against the mean | 1.15 | 1.12 |
| Update: one server goes silent | 446 B | 268 B |
| Update: 10% go silent, and the time to apply it | 6,451 B, 10 ms | 1,468 B, 3 ms |
| Churn, for a client that is always on | 2.1 B/s | 0.4 B/s |
| Churn, for a snapshot 30 days old | 292 kB | 60 kB |

## A courier's wait for a block

The wait for one block, just after 6 of 60 servers freeze, in simulated time: `cargo test -p shelf-sim courier::reads::a_tenth -- --nocapture`.

| Round trip | p90 | p99 | Worst of 480 |
|---|---|---|---|
| 2 ms | 20 ms | 40 ms | 40 ms |
| 80 ms | 100 ms | 340 ms | 480 ms |

`cargo run --release --example hotspot` reads 2,000 files that share one randomizer on 60 real servers, then destroys the block that they all need and reads them again.
It needs 10 GB in `TMPDIR`.

## A flood at the guards

In `cargo run --release --example crowded_guards`, one address floods all 4 guards of a small network with clients, silent connections and handshakes.
This is one run of a debug build on a busy machine. Times are the median, the 95th percentile and the worst.

| | No flood | Flood |
|---|---|---|
| Newcomers in within 10 s | 20 of 20 | 100 of 100 |
| From a newcomer's start to its first fetched note | 1.02, 1.12, 1.12 s | 1.01, 1.25, 1.54 s |
| An admitted reader's fetch of 200 KB | 6.40, 6.50, 6.51 s | 6.39, 6.49, 6.60 s |

## Passes

Theft and linking are measured in the simulator: `cargo test -p shelf-sim passes:: -- --include-ignored --nocapture`. [The journal](rationed-passes.md#the-runs) has the full tables.

| Question | Result | Control |
|---|---|---|
| How many stripes can a thief store with an allowance of 8, its own program and one lying witness? | 12 with 3 stewards, and 13 with 5. No more after disks are erased in waves, or every holder loses power | 12 more if all disks are erased at once |
| Which of ten reporters paid? The spies have every disk, draw and token, and 0.5 is a guess | 0.504 ± 0.034 | 1.000 if stamps stay on blocks |
| Did two stripes have one payer? | 0.498 to 0.506, ± 0.009 | 1.000 |

Version 0.5's `scripts/passes.py` times publishes on 30 real servers with 3 stewards. These are medians of five, on an overloaded 32-core virtual machine.

| Lane, size | Unlimited pass | Tokens |
|---|---|---|
| `reader`, 10 KB | 11.58 s | 12.08 s |
| `desk`, 10 KB | 0.67 s | 0.65 s |
| `desk`, 1 MB | 2.78 s | 2.78 s |
| `newsroom`, 30 MB | 9.74 s | 9.83 s |

Each steward of the majority adds 266 bytes to an upload, so with five stewards the first row should differ by about 6%. Drawing 4 GiB on `newsroom` took 141 s.
A steward signs a token in 0.35 ms, so 40,000 default allowances take it 2 hours of one core, spread over six days.

## The page

From `scripts/page.py time [PDF...]`, in Chromium on a 12-server test network. Each is the median of three, with the
slowest in brackets, on a 32-core virtual machine that was overloaded by other work.

| Action | Lane | Through the page | `fetch` command |
|---|---|---|---|
| Look up a key | `reader` | 0.40 s (0.50) | |
| Save 10 kB | `reader` | 0.74 s (0.81) | 0.60 s (0.61) |
| Save 100 MB | `newsroom` | 12.7 s (12.8) | 12.6 s (12.6) |
| Summary of 100,000 files of 100 bytes, with choosing the folder | `newsroom` | 4.5 s (4.5) | |
| Look up and list them | `newsroom` | 1.5 s (1.6) | |
| Search their names | `newsroom` | 0.03 s (0.03) | |

From the passphrase to the timeline takes 0.7 s with 500 kept stories, and 1.0 s (2.4) with 5,000 titles in 250 feeds. A search in those takes 0.05 s.
These were timed apart from that script, on `reader` with `--offline`.

From pasting the key to the first page of a PDF takes **11.1 s** on `reader`. That is the median of 14 manuals of 5 to 29 MB, from Debian's
`lilypond-doc-pdf`, `r-doc-pdf` and `texlive-pictures-doc`. Three took over 15 s, and the slowest 54 s.

## The check for identifying details

`scripts/compare_exiftool.py target/release/lanternshelf FOLDER` prints each position and name that exiftool reads and the check does not
list. It also searches Office files' XML for users' folders, accounts and mail addresses. It fails on a miss in a file called checked.

With exiftool 12.57 and 2,659 public files, version 0.3 missed 9 of 3,808 details. All nine were in files that it called partly checked, and none was a position.
[The journal](identifying-details.md#the-comparison-by-format) credits the files, and has the figures by format.
