# Measurements of version 0.6

Every run behind [the manual's figures](../docs/how-it-works/performance.md) is here, or in an entry that this one names. Unless a section says otherwise, they ran on a 32-core AMD EPYC virtual machine that did nothing else, with release builds and all files in memory.
Each network had its own namespace. "0.5" is 4fb5aabc with `bench --mode cover` copied in. Times are in seconds.

## Method

**0.5 and 0.6 ran at the same time, not in turn.** Six visits of ten minutes in a row did not fit, and equal times also give both the same neighbours on the host.

**Why `scripts/visitors.py` exists.** 0.5's benchmark has no visit of ten minutes, no default visitor and no wait from the launch, and neither version's varies the size. The script uses only commands, so it times both alike.
It differs from `bench` in three ways. A fetch includes starting a command. A launch is `client start` and then `fetch`, so the request is made only once the client is ready. And a raid's victims return after 10 s, even if a fetch still waits for them.

<!-- final -->
## Earlier visits

These short runs tried the script, before B830 to B832 were fixed. Cells are median / p99, with the count in brackets.

| | 1b7ed38a, `--seconds 150`, 4 cores | Its `--steady` | 1927e6f2, `--seconds 110`, 8 cores | 0.5, 4 cores | Its `--no-steady` |
|---|---|---|---|---|---|
| 1 MiB in the first two minutes | 3.79 / 8.14 (57) | 33.7 / 35.9 (37) | 3.14 / 5.02 (55) | 33.4 / 43.1 (34) | 4.79 / 26.6 (54) |
| From the launch | 6.8 / 24.4 (29) | 37.4 / 39.6 (6) | 6.72 / 11.1 (21) | 35.8 / 46.5 (6) | 4.73 / 35.7 (34) |
| Titles | 3.79 / 5.25 (22) | 4.03 / 7.98 (21) | 3.53 / 7.03 (16) | 126 (1) | 4.39 / 29.7 (14) |
| 50 KB on `pocket` | 4.8 / 20.2 (74) | 14.4 / 31.3 (70) | 4.47 / 12.1 (52) | 14.2 / 24.2 (72) | 3.88 / 18.7 (75) |

## Each feature through each interface

`scripts/interfaces.py DOCUMENTS --runs 2 --capacity 384MiB`, on 1b7ed38a and ten cores. The documents were Debian's `cppreference-doc-en-html` and `git-doc`, which nothing was tuned to.
The small folder has 30 files of 1.1 MB, and the large one 4,666 of 174 MB, or 32 MB as a zip. Readers' cells are the mean / the worse of two. Each publish ran once.

| | Command | SDK | Page | Site |
|---|---|---|---|---|
| Publish 10 KB | 1.0 | 0.9 | 1.3 | |
| Publish 20 MB | 7.5 | 7.0 | 7.5 | |
| Publish the small folder | 1.2 | 1.0 | 1.6 | |
| Publish the large one | 11.5 | 10.4 | 11.6 | |
| Save 10 KB | 1.1 / 1.1 | 1.1 / 1.2 | 2.9 / 3.0 | 3.3 / 3.9 |
| Save 20 MB | 27.0 / 27.0 | 27.9 / 28.9 | 27.4 / 27.8 | 29.3 / 30.1 |
| List, small | 2.6 / 3.4 | 2.3 / 2.4 | 2.8 / 3.0 | 3.1 / 3.8 |
| List, large | 2.2 / 2.3 | 2.2 / 2.3 | 2.3 / 2.7 | 2.2 / 2.2 |
| Ten results with snippets, small | 7.0 / 8.5 | 5.3 / 5.9 | 12.2 / 12.8 | 11.8 / 13.0 |
| The same, large | 10.3 / 11.5 | 8.9 / 9.4 | 15.6 / 15.7 | 14.1 / 14.3 |
| A file in the small zip | 3.1 / 3.3 | 3.4 / 3.7 | 3.7 / 3.8 | 4.1 / 4.6 |
| In the large one | 7.9 / 9.5 | 7.8 / 8.7 | 7.8 / 8.7 | 7.5 / 8.5 |
| Follow one feed, until its story has arrived unasked | 2.1 / 2.2 | 27.1 / 38.8 | 20.4 / 29.5 | 33.3 / 47.4 |
| Thirty feeds | 61.7 / 62.7 | 59.8 / 61.1 | 60.6 / 60.6 | 59.4 / 59.4 |

**The worst gap between interfaces was the page's snippets.** It asked for two at a time, where the SDK's example asks for all ten.
Saving a small file takes the page one round more, since it shows the head before it fetches the rest. One story's spread is no gap: a story that nobody opens is fetched at a random time (R20).

## In a browser

All of these are of 1b7ed38a.

| `wide_area --line-mbit 20 -- scripts/tab.py time --servers 90`, on six cores | Runs |
|---|---|
| The program, from `client start` | 6.24, 6.67, 7.03, 7.06, 7.19 |
| First visit: the name shows | 6.13, 6.94, 7.09, 7.15, 7.62 |
| First visit: saved | 8.30, 9.05, 9.19, 9.27, 9.74 |
| Cached: the name shows | 5.46, 5.85, 5.88, 6.02, 6.20 |
| Cached: saved | 7.52, 7.86, 8.00, 8.03, 8.30 |
| A save has gained 250 kB after a locked screen | 5.68, 6.57 |

We had blamed [the earlier miss](browser-client.md#waits) on a load of 90. A calm machine gave the same medians.

`scripts/page.py memory 1000` saved 1 GB exactly in 128 s, once. Chromium used 368 MB with an empty tab, and at most **481 MB** more.

| `scripts/observer/tabs.sh DIR 240` | Median bytes in 2 s, idle and busy | Windows | AUC (95%) | Idle against idle |
|---|---|---|---|---|
| A visit's first step | 1,925,944 | 304 | **0.58** (0.50 to 0.64) | 0.60 (0.50 to 0.71) |
| Steady `reader` | 78,264 | 162 | **0.60** (0.51 to 0.70) | 0.41 (0.26 to 0.55) |

Both are over the limit of 0.55, though not by their whole interval. The script gave no verdict, since it records each planted control only once, and scoring needs two.
The steady tab has now scored 0.60 twice, on a busy and on a calm machine, and this time its idle control did not. So B711 may be a real sign.

## Against Tor and Tahoe-LAFS

One run had all of these at once, and the machine was 19% busy. Ours is 1927e6f2. `scripts/versus.py` had eight cores for each version, and `--visitors` three.
Tor 0.4.9.11 was a private network of 3 authorities and 15 relays in front of a web server. Tahoe-LAFS 1.20.0 had 10 servers at 3-of-10 behind such a network. Each had three cores, and the two networks for Tor's frozen relays shared one.

| Median / worst of three; Tahoe-LAFS once | Tor, Vanilla | Tor, KIST | Tahoe-LAFS, Vanilla | Tahoe-LAFS, KIST |
|---|---|---|---|---|
| Fetch 10 KB, the median of 100 | 0.052 | 0.068 | 0.14 | 0.12 |
| 1 MB | 0.14 / 0.15 | 0.15 / 0.16 | 0.21 | 0.25 |
| 100 MB | 3.9 / 5.9 | 5.9 / 7.8 | 18.4 | 17.4 |
| 100 MB, a middle or a server frozen midway | All three failed | All three failed | 76.8 | 82.9 |
| 10 KB, the guard frozen | 35.7 / 73.8 | 34.4 / 78.7 | | |
| The middle | 10.0 / 10.7 | 10.5 / 10.6 | | |
| The exit | 9.7 / 10.7 | 10.5 / 10.6 | | |
| Publish 1 MB | | | 0.83 | 2.0 |
| Publish 100 MB | | | 50.6 | 135 |
| CPU for 1 GB: guard, middle, exit | 11.3, 11.1, 11.5 | 12.4, 12.0, 12.3 | | |
| An idle server's MB | 68 | 68 | 91 | 91 |

A transfer fails after 90 s of silence. [With eight cores to itself](measurements-0.3.md#against-tor-and-tahoe-lafs), on another machine, Tahoe-LAFS published 100 MB in 10 s and fetched it in 8.9, and Tor fetched it in 2.3. So this run does not show that we beat them at those.

| Least, median and most, with equal ones given once | 0.6 steady | 0.5 steady | 0.6 visitor |
|---|---|---|---|
| Fetch 10 KB (`reader`) | 0.58, 0.60, 0.61 | 0.40, 0.47 | 0.25, 0.30, 0.35 |
| The guard frozen | 0.89, 2.40, 2.68 | 0.77, 1.98, 2.58 | 1.91, 1.93, 2.05 |
| The middle | 0.66, 0.74, 0.96 | 0.46, 0.47, 0.56 | 0.75, 0.81 |
| The courier | 0.70, 0.93, 0.94 | 0.46, 0.55 | 0.25, 0.27, 0.55 |
| 1 MB (`reader`) | 30.9 | 30.6 | 1.40, 1.45, 1.50 |
| 1 MB (`desk`) | 2.09, 2.14, 2.20 | 2.09, 2.10 | |
| 100 MB (`newsroom`) | 12.6 | 12.5 | |
| 100 MB (`archive`) | 2.18, 2.50, 2.56 | 1.84, 1.89, 1.94 | 120 |
| The guard frozen midway | 2.52, 2.55, 3.43 | 1.93, 3.16, 4.31 | |
| The middle | 1.79, 1.81, 2.22 | 1.81, 1.85, 2.31 | 115 |
| The courier | 1.74, 1.83, 1.86 | 1.81, 1.88, 1.93 | |
| Publish 1 MB (`desk`) | 2.84, 4.81 | 2.68, 2.70 | |
| Publish 100 MB (`newsroom`) | 33.1 | 31.2 | |
| A guard's CPU for 1 GB | 7.88, 7.98, 8.25 | 6.52, 6.66, 6.72 | |
| A middle's | 10.5, 10.9, 11.5 | 8.94, 8.97, 9.40 | |
| A courier's | 7.15, 7.42, 8.15 | 6.03, 6.09, 6.13 | |
| An idle server's MB | 21.8, 24.7, 34.0 | 18.7, 21.1, 23.2 | |

**On steady lanes 0.6 is a little slower than 0.5,** and its relays use a fifth more CPU on `archive`.

## What failed

- **`wide_area` needs calm cores.** At a load of 100 its threads waited 130 s for each 3 s that they ran, round trips grew to 3 s, and fetches failed on both versions. No figure here is from such a run.
- **Our first visitor in `versus.py` took 31 s over 1 MB.** It had a pass, and such a client's visit is only cover.
