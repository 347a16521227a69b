# The baseline

Commit `8d6a7f9` is the first that publishes and fetches from start to finish on real processes, and
the first with `lanternshelf bench`. Later speed work compares with it.

One run of each, release build, on a shared 32-core virtual machine with other work on it (load
average 35 to 100), so CPU figures are on the high side. The method is in `docs/reference/testing.md`.

| `lanternshelf bench ...` | Fetches (failed) | Added wait p50 / p99 / worst, s | Plain wait p50 / p99, s | CPU, ms per reader-second | Sent, KB per reader-second |
|---|---|---|---|---|---|
| no flags: 60 servers, 120 readers, 4 raids | 1,088 (0) | 0.28 / **1.23** / 3.27 | 4.35 / 28.84 | 9.5 | 186 |
| `--mode flash` | 120 (0) | 0.22 / 0.38 / 0.38 | 30.74 / 30.90 | 9.1 | 128 |
| `--mode idle --duration 20s` | | | | 9.4 | 147 |
| `--servers 12 --clients 2000 --mode steady --duration 20s --size-max 100KB` | 16,566 (0) | 0.33 / 0.79 / 1.24 | 1.27 / 3.43 | **0.83** | **115** |

The first three rows have 2 readers a server, so their cost is mostly relay links that would tick
anyway. The last has 167; the target fleet has 667.

Two things differ from later commits:

- Repair had not landed. With the benchmark's 5 minutes of grace it would not have run.
- The benchmark gave its readers a pass, so each fetched a stock of randomizers when idle. Real
  readers do not. That adds holder reads to the cost, and is why the idle row sent more than the flash row.

## Against the baseline

`8d6a7f9` and `e25c796`, release builds, took turns three times on a 32-core AMD EPYC virtual machine
with 126 GiB that ran nothing else (its host had other tenants). There was no warm-up run. Each turn ran:

```sh
lanternshelf bench --servers 30 --clients 500 --fetches 2000                # raids
lanternshelf bench --mode idle --servers 12 --clients 2000 --duration 30s   # idle
```

CPU is the servers' ms, and sent is their KB, per reader-second. The idle runs had no failures either.

| Commit | Run | Fetches (failed) | Added wait p50, s | p99, s | Worst, s | Raids: CPU | Raids: sent | Idle: CPU | Idle: sent |
|---|---|---|---|---|---|---|---|---|---|
| `8d6a7f9` | 1 | 2,284 (0) | 0.233 | 1.271 | 3.89 | 4.764 | 133.4 | 1.292 | 112.9 |
| `8d6a7f9` | 2 | 2,293 (0) | 0.234 | 0.991 | 2.79 | 4.301 | 132.0 | 1.337 | 113.1 |
| `8d6a7f9` | 3 | 2,254 (0) | 0.242 | 0.872 | 3.49 | 4.158 | 131.2 | 1.225 | 113.4 |
| `e25c796` | 1 | 2,355 (0) | 0.254 | 0.963 | 3.32 | 4.273 | 131.7 | 0.918 | 113.3 |
| `e25c796` | 2 | 2,326 (0) | 0.269 | 0.969 | 2.24 | 5.140 | 145.9 | 0.930 | 113.2 |
| `e25c796` | 3 | 2,307 (0) | 0.264 | 0.931 | 2.24 | 4.584 | 137.6 | 1.007 | 113.4 |

A gain or a loss counts only if the later median lies outside the baseline's range.

- **No change in the main figure.** The p99 went from 0.99 to 0.96 s, inside the baseline's 0.87 to 1.27.
  CPU in raids and bytes when idle are inside its range too.
- **Losses.** The p50 rose by 30 ms, from 0.234 to 0.264 s, and every later run is above the range.
  Bytes in raids rose by 4%, though one later run is inside the range.
- **Gains.** Idle CPU fell by 28%, from 1.29 to 0.93 ms, and every later run is below the range. The worst wait
  fell from 3.49 to 2.24 s, but that is one fetch a run, and one later run is inside the range.

The later commit pays for safety with a circuit that moves every half minute ([silent-hop.md](silent-hop.md)) and
batches held a few ms ([link-timing.md](link-timing.md)). These runs do not show how much of the losses those cause.
Nor do they show how much of the gains is the product's: each commit ran its own benchmark, and the later one
gives its readers no pass.

## Version 0.2 against 0.1

Three alternating runs of each, twice, on an otherwise idle 32-core AMD EPYC virtual machine. The setups are those of [the later measurements](measurements-0.3.md#waits-and-costs). No fetch failed.

| | `8220ccf` | `b7fec49` | `8220ccf` | `008cdaf`, where work gives way |
|---|---|---|---|---|
| A: added wait p99, s | 1.04, 0.97, 1.01 | 0.95, 0.93, 0.89 | 0.95, 0.99, 0.96 | 0.85, 0.83, 0.88 |
| A: p50, s | 0.26 to 0.27 | 0.23 to 0.24 | 0.26 to 0.27 | 0.23 to 0.24 |
| A: worst, s | 1.9, 2.7, 2.3 | 1.1, 3.0, 2.4 | 3.5, 3.8, 2.9 | 1.9, 1.2, 1.1 |
| A: CPU, ms | 5.0 to 5.4 | 4.2 to 4.9 | 4.5 to 4.7 | 3.9 to 4.8 |
| A: sent, KB | 134 to 139 | 126 to 128 | 130 to 133 | 123 to 126 |
| K: CPU, ms | 0.96 to 1.08 | 0.94 to 0.99 | 0.92 to 0.97 | **0.98 to 1.08** |
| K: sent, KB | 113.4 to 113.5 | **115.5 to 115.6** | 113.4 to 113.5 | **115.8 to 116.1** |
| L: added wait p50, s | 0.48 to 0.49 | **0.63 to 0.65** | 0.47 to 0.49 | **0.63 to 0.67** |
| L: CPU, cores | 1.4 to 1.7 | **2.2 to 2.5** | 1.5 to 1.6 | **2.2 to 2.5** |
| 8 `desk` clients: added wait p50, s | 0.17 to 0.18 | **0.18 to 0.20** | | |
| Their CPU, ms | 77 to 90 | **96 to 99** | | |
| 1 MB publishes beside them, p50, s | 5.05 to 5.10 | 4.85 to 5.34 | | |

Bold figures are losses. Readers gain, from [the work on the tail](tail.md). The fast lanes pay, probably for sending each batch in timed pieces; that was not profiled.
An earlier set, of `4018970`, had one worse p99: 1.10, 0.83 and 0.90 s against 1.03, 1.01 and 0.97. In setup B, one run each gave 2.67 s for `8220ccf` and 2.12 s for that commit.

## Version 0.4 against 0.3 and the baseline

The three took turns, three times, on an otherwise idle 32-core AMD EPYC virtual machine, with no warm-up. Each ran its own `bench --servers 60 --clients 400 --fetches 1500`. No fetch failed.

| Each run | `8d6a7f9` | `7c3ef2f` | `8e0f6f9` |
|---|---|---|---|
| Added wait p99, s | 0.99, 1.01, 1.11 | 0.84, 0.86, 0.82 | 0.78, 0.77, 0.76 |
| p50, s | 0.28, 0.28, 0.28 | 0.28, 0.27, 0.28 | 0.27, 0.26, 0.27 |
| Worst, s | 3.7, 3.4, 3.5 | 4.0, 1.7, 1.2 | 1.8, 3.2, 1.9 |
| CPU, ms per reader-second | 9.2, 9.8, 9.2 | 4.6, 5.0, 4.8 | 4.7, 4.5, 4.6 |
| Sent, KB per reader-second | 155, 152, 152 | 135, 135, 135 | 134, 136, 135 |

The p99 is 8% below 0.3's and 24% below the baseline's, and outside both ranges. It is back within the 0.73 to 0.81 s of `b34bd3e` ([what had been lost](tail.md#winning-the-time-back)), and far from the aim of 0.5 s.

After each of its turns, `8e0f6f9` also ran the other two rows of `scripts/raids.sh`.

| Added wait, s | p99 | Worst | Must | Aim |
|---|---|---|---|---|
| `far` | 1.91, 1.92, 1.85 | 3.2, 4.2, 2.6 | p99 2 | p99 1.2 |
| `pocket` | 1.72, 1.72, 1.40 | 6.0, 2.2, 6.5 | 4 and 10 | 2 and 5 |

The worst on `pocket` was 2.5 to 2.7 s in three earlier runs, and the two long waits were not traced. A trial of the script on an 8-core machine, at `ea227fd`, gave a p99 of 2.3 s and a worst of 10.9 s.
