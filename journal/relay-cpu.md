# A relay's time goes to wake-ups and cold memory

**Problem.** The aims were half of 0.5's processor time for an idle reader, and 8 ms for a visit's megabyte on sparse links. [Legs and tails](legs-and-tails.md) had made an idle reader half as dear again as on 0.5: 1.11 ms against 0.74.

**Both aims are missed.** A reader is about back at 0.5's cost. A visit costs a little over half of 0.5's, although it now has a fourth hop.

| Three runs each, in turn, on a calm 32-core machine | 0.5 | 4c622421 |
|---|---|---|
| An idle reader-second, ms | 0.81, 0.73, 0.72 | 0.89, 0.74, 0.76 |
| Sent for it, KB | 110 | 112 |
| A visit's MB with 200 visitors, ms | 31.0, 23.8, 23.8 | 13.5, 14.1, 14.7 |
| With 30 | 68.9, 50.5, 49.8 | 25.8, 26.7, 27.8 |
| Cores for the 200 visitors' clients | 2.0, 1.7, 1.7 | 1.1, 1.2, 1.2 |

That is `bench --mode idle --servers 12 --clients 2000 --duration 20s`, and then `--mode cover --duration 25s` with both crowds at once, on 60 servers each. That mode was copied into 0.5, whose first run had a busy host.
Servers had one thread in each pool. With 200 visitors there is one tail for each pair of a middle and a courier.

## The roofline

A small C program timed the parts on loopback, with caches as cold as a relay finds them. That was a 32-core AMD EPYC virtual machine at a load of 28.

| Part | Time |
|---|---|
| A cache miss | 0.18 µs. In the servers' profiles single ones came to 0.4 µs or more, probably with nested page tables |
| A write and its read, of 1 to 3 KB | 16 to 18 µs |
| The same with 46 KB | 29 µs, or 43 alone in a wake-up |
| A wake-up | 30 µs |
| A quiet server's probes, pings and scrubbing | 2.5 ms a second |

| Floor, by calculation | An idle reader-second | A sparse visit's MB, on three hops | On four |
|---|---|---|---|
| Writes and reads | 0.19 ms, for 12 of each at guards | 2.7 ms, at 20 batches a second each way on each link | 3.7 ms |
| Copies on dense links; the steady lane beside a visit, on sparse ones | 0.02 ms | 2 ms | 2 ms |
| AES at 10 GB/s: seven passes, or nine | 0.03 ms | 0.7 ms | 0.9 ms |
| Dials and handshakes | 0.01 ms | 0.3 ms | 0.3 ms |
| In all | 0.25 ms | 5.7 ms | 6.9 ms |

A fleet's own upkeep comes on top. For 60 servers that is 0.8 ms a MB with 200 visitors, and 5.3 with 30, so the old benchmark with 30 can never show 8.

## What each change gains

Each pair ran side by side at a load of 80 to 330, once unless it has more figures. Equal programs differed by about 5%. Visits are `bench --mode cover --clients 100`, on 60 servers and three hops. Readers are `--mode idle --servers 12 --clients 1000`.

| Change | A visit's MB, ms | An idle reader-second, ms |
|---|---|---|
| The next four together (c2fa31f2, b204d623) | 29.1 to 17.9 | 1.11 to 0.88 |
| A heartbeat of 25 ms, not 10 | 17.2 to 13.7 | |
| Prefetch the circuits of a batch together | | 0.91 to 0.88; 0.94 and 0.96 to 0.81 |
| Ask a tail for cells only when one is due, and handle frames where they were read | | 1.11 to 0.91, with the heartbeat |
| Guards do not hold visits' batches | Not measured alone | |
| A batch in 50 ms, not 25, up visits' links; and down too (0000f6bd) | 13.7 to 12.4; to 11.9 | |
| A visit's link to a courier stops with its last tail | Not measured alone. Servers sent 2.89 MB, where they had sent 2.93 | |
| Hash tables of circuits, and two buffers that swap in place of a new one for each batch | | No gain shown: 0.88 with both |

**The heartbeat adds no wait,** since every link reads before any sends. With 300 readers on 60 servers the added wait was 0.35 / 0.63 s (median / p99) before, and 0.35 / 0.64 after.
That order does not hold between threads. With four, as a real server has, it was 0.36 / 0.60 before and 0.39 / 0.70 after. Such a server therefore wakes every 12.5 ms, which gave 0.35 / 0.60.
In that nearly empty fleet the three cost 12.6, 6.8 and 10.1 ms a reader-second.

| Least time between a visit's batches | 1 MiB when calm, median / p99 | In raids |
|---|---|---|
| 25 ms | 1.83 / 2.43 s | 1.89 / 4.01 s |
| **50 ms** | 1.82 / 2.48 s | 1.89 / 4.10 s |
| 100 ms | 1.99 / 2.90 s | 2.06 / 4.04 s |

That is `raid_wait --visit --clients 30 --round-trip-ms 80 --first 110 --seeds 6`, in the simulator.

## Timing

A guard does the same work for a busy visitor as for an idle one, and holding its batches kept it waking up to 500 times a second. The heartbeat is now late by a [wandering delay](random-moments.md), which also covers couriers' links that had none.

`scripts/observer` scored a visit at 0.50 on the client's link, 0.48 to the middle and 0.49 to the courier, and `reader` at 0.53 on its own link, each ± 0.04. The planted delay scored 0.97 or more.
Those were six runs of 400 s of 002f6adb, at a load of about 100, which may hide a faint sign. The faint control and the faster lanes were not run.

## What failed

- **Deeper prefetching** (5f378b6c, removed in 7284c621) gave 0.83 against 0.88, and then 0.78 against 0.77. The stalls moved to the prefetches. Our guess is that page walks are the limit.
- **Freeing each batch's buffer,** so that the next link would get a warm one, took the allocator from 3% of the profile to 10%.
- **A client's empty system calls and polls are gone** (002f6adb), and the benchmark's noise hides any gain. A visitor costs its client 4 to 5 ms a second in a crowd. We kept its chain of random moments, since waiting for bytes first would show how long the client takes to wake.
- **We expected dials to matter.** Handshakes are 2% of a visit's profile. The kernel has 46%, our code 12%, AES 11%, tokio 8%, copies 7%, the allocator 4% and rustls 4%.

| Not built | Gain | Why not |
|---|---|---|
| mimalloc, tried by preloading | 0.82 to 0.79, or 0.75 with huge pages | Too little for a new allocator in every program |
| Huge pages with glibc's | 0.82 to 0.71 | The trial had one arena, whose lock would let work delay the links |
| Our own TLS records, sealed in place | About a tenth, by the profile | We would own nonces and key updates |
| Keys inside their circuits, not behind a pointer | About 3%, by the profile | Moves would leave copies that are not wiped |
| A tail's slots two at a time | About a tenth, by calculation | It adds 25 ms to each request |

## In 0.8

A visit's MB costs 15.0 ms (`bench --mode cover --clients 200 --duration 25s`, one run under `perf`), so **the mark of 8 is missed.**
The kernel has 36% of the profile, `memmove` 12%, AES about 11% and the allocator 4%. The copies are spread over the outbox, both ways of TLS, and the middle. With no copy and no allocation, 12.6 ms would remain.

- **One spare read buffer for each thread, and `send` for a lone record** (9dcfd4d2, removed in c01a2650) gained nothing: 13.7 and 14.0 ms, against 13.6 and 13.7, in alternating runs of 15 s. They were measured only together.
- **Our own TLS records** were again not built, for about a tenth. [0.9 has them](records-in-place.md).
- **The rest follows the batches,** about 160 a second for each visitor. Half are small ones going up. Sending half as many of those would add up to 50 ms at each hop, and was not tried.

## A question for separate machines

[A later run](a-rush-at-full-density.md) filled a port, but without a policer or small packets.

Does a 4-core guard fill a real port? Loopback has no driver, and a heartbeat sends 1.4 MB at once at 900 Mbit/s, which a provider's policer may drop. These commands put one guard on each of three machines, and have not been run.

```sh
FLEET="--hosts ... --me ... --dir ... --guards 3x1 --middles 3x2 --couriers 3x2"
python3 scripts/fleet.py $FLEET up --bandwidth 1Gbit/s
python3 scripts/scale.py $FLEET --output results --files 40 --clients reader=200 --reporters 2 --no-raid --calm 120 --rush 300 --after 60 --wave 120,420,5,120
```

Three more machines run the clients. Use an MTU of 1,500, and compare each guard's bytes with its bandwidth, and its retransmissions with those of a calm port.
