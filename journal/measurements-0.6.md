# Measurements of version 0.6

Every run behind [the manual's figures](../docs/how-it-works/performance.md) is here, or in an entry that this one names. Unless a section says otherwise, they ran on a 32-core AMD EPYC virtual machine that did nothing else, with release builds and all files in memory.
Each network had its own namespace. "0.5" is 4fb5aabc with `bench --mode cover` copied in. Times are in seconds.

## Method

**0.5 and 0.6 mostly ran at the same time, not in turn.** Six visits of ten minutes in a row did not fit, and equal times also give both the same neighbours on the host.

**Why `scripts/visitors.py` exists.** 0.5's benchmark has no visit of ten minutes, no default visitor and no wait from the launch, and neither version's varies the size. The script uses only commands, so it times both alike.
It differs from `bench` in three ways. A fetch includes starting a command. A launch is `client start` and then `fetch`, so the request is made only once the client is ready. And a raid's victims return after 10 s, even if a fetch still waits for them.

## The benchmark

These are of 198a732f. Five networks ran at once, on six or seven cores each, and the machine was 45% busy. **Each has two runs, not three:** the time for all was up before the third ended. No fetch failed.

```sh
wide_area -- lanternshelf bench --mode visits --files 7 --clients 30 --feeds 2 --follows 1 --grace 30s --duration 125s --client-threads 2
lanternshelf bench --client-threads 4 --servers 60 --clients 400 --size-min 14KB --size-max 800KB --fetches 1500
lanternshelf bench --client-threads 4 --mode idle --servers 12 --clients 2000 --duration 20s
lanternshelf bench --client-threads 4 --mode cover --clients 200 --duration 25s
```

| Median / p99 / worst (count) | 0.6 | 0.6 | 0.5 | 0.5 |
|---|---|---|---|---|
| `visits`: 1 MiB early | 2.25 / 6.08 / 6.71 (254) | 2.27 / 5.57 / 6.89 (277) | 2.20 / 3.66 / 4.68 (306) | 2.25 / 4.32 / 5.18 (302) |
| From the launch | 5.68 / 10.0 / 10.0 (55) | 5.73 / 8.71 / 8.71 (57) | | |
| Servers' ms and MB for a MB | 46.5, 4.54 | 46.6, 4.64 | 62.8, 3.14 | 66.2, 3.13 |
| `raids`: added wait | 0.344 / 0.923 / 3.32 (1,897) | 0.336 / 0.940 / 2.30 (1,878) | 0.262 / 0.906 / 1.71 (1,938) | 0.245 / 0.819 / 1.36 (1,947) |
| ms and KB for a reader-second | 4.18, 139.4 | 4.10, 141.2 | 4.77, 135.2 | 4.51, 137.1 |
| `idle`: the same | 0.864, 113.7 | 0.946, 113.6 | 0.880, 110.2 | 0.866, 110.2 |
| `cover`: ms and MB for a MB | 14.85, 3.71 | 15.30, 3.71 | 23.78, 2.98 | 25.15, 2.97 |

## Whole visits

Three networks of 198a732f ran `scripts/visitors.py --also=--steady`, and three of 0.5 ran it with `--also=--no-steady`. All six shared 28 cores. **That was too many:** in one early minute the machine was 81% busy, at a load of 51. No fetch failed.
Cells are median / p99, run by run.

| | 0.6 | 0.6, `--steady` | 0.5 | 0.5, `--no-steady` |
|---|---|---|---|---|
| 1 MiB, any time (173 to 297 a run) | 16.5 / 37.6; 14.0 / 33.7; 15.5 / 33.6 | 33.4 / 58.8; 33.5 / 53.7; 33.4 / 52.1 | 33.2 / 43.2; 33.5 / 41.3; 33.3 / 43.7 | 32.8 / 34.5; 32.9 / 34.7; 32.9 / 35.0 |
| Its first two minutes (29 to 58) | **17.2** / 48.1; 4.19 / 30.8; **14.2** / 33.0 | 35.1 / 65.9; 33.8 / 60.5; 34.5 / 52.2 | 34.3 / 44.2; 34.3 / 41.7; 34.4 / 45.7 | 2.71 / 8.66; 4.69 / 24.3; 2.52 / 10.3 |
| From the launch (28 to 150) | 6.47 / 22.3; 6.56 / 20.5; 6.53 / 33.4 | 37.5 / 55.1; 37.3 / 52.8; 37.4 / 53.6 | 35.6 / 44.0; 36.1 / 43.7; 36.7 / 44.3 | 4.62 / 13.5; 4.63 / 10.0; 4.57 / 19.1 |
| Titles (77 to 87; 4 by 0.5's default) | 3.87 / 7.92; 3.77 / 7.56; 3.81 / 16.1 | 3.88 / 9.31; 3.98 / 9.84; 3.93 / 12.1 | 131 / 146; 127 / 169; 124 / 133 | 3.95 / 11.4; 3.92 / 9.31; 3.92 / 25.7 |
| `pocket`, any time (287 to 297) | 13.2 / 25.3; 13.4 / 26.7; 13.7 / 31.7 | 14.4 / 28.8; 14.4 / 34.1; 14.4 / 28.4 | 13.7 / 22.5; 13.7 / 20.2; 13.9 / 21.2 | 13.5 / 20.3; 13.4 / 20.3; 13.3 / 23.4 |
| Its first two minutes | 4.20; 4.31; 4.98 | 16.3; 14.7; 15.6 | 14.8; 14.4; 14.9 | 4.04; 3.88; 3.85 |
| 10 KB (4 to 16) | 0.82; 0.83; 0.75 | 1.15; 1.16; 1.03 | 1.04; 1.15; 0.99 | 0.75; 0.78; 0.72 |
| 30 KB | 0.89; 0.88; 0.86 | 1.70; 1.68; 1.71 | 1.62; 1.67; 1.62 | 0.78; 0.85; 0.71 |
| 100 KB | 1.00; 0.97; 0.97 | 3.76; 3.90; 3.75 | 3.71; 3.76; 3.74 | 0.94; 0.89; 0.92 |
| 300 KB | 1.23; 1.19; 1.09 | 10.1; 10.0; 9.96 | 10.2; 10.2; 10.1 | 1.17; 1.12; 1.13 |
| 1 MB | 2.27; 2.31; 2.17 | 31.6; 32.6; 46.2 | 31.6; 31.5; 31.9 | 2.22; 2.22; 2.24 |
| 3 MB | 5.11; 4.69; 5.52 | 95.2; 110; 94.7 | 94.0; 99.6; 94.6 | 4.59; 4.51; 4.45 |
| 10 MB | 12.9; 13.6; 16.2 | 319; 314; 312 | 318; 315; 323 | 12.6; 12.6; 12.6 |
| 30 MB | 43.0; 40.9; 41.2 | | | 36.2; 36.7; 35.6 |

The plot has the middle one of each three.

**In two runs, 0.6's long visits were slow from their start (B880).** They all began in the first 20 s, with every other client on the machine. The repeated short visits of the same networks took a median of 2.2 to 2.3 s over 1 MB.
A visit only steps down, so our guess is that an early shortage of processor time cost them their rate for good. We did not trace it. 0.5's suffered far less in the same minutes.

Two more networks then ran the same program with `--seconds 125`, on 16 cores each, and the machine was 13% busy. Their long visits began at full speed, which fits that guess. **No ten-minute visit on `reader` was timed on a calm machine here.**

| Median / p99 | First | Second |
|---|---|---|
| 1 MiB in the first two minutes (57) | 2.32 / 5.83 | 2.22 / 8.72 |
| From the launch (26) | 6.29 / 10.1 | 6.14 / 9.34 |
| Titles (18, 19) | 3.84 / 7.73 | 3.78 / 4.81 |
| `pocket` (59, 60) | 4.19 / 16.2 | 4.11 / 16.0 |

The script raids about every 15 s. With a raid every half minute, `pocket`'s median over ten minutes was [5.7 s](a-visit-traced.md).

Beside the six, one `bench --mode visits --servers 15 --clients 50 --files 2 --feeds 2 --follows 1 --grace 30s --other-feeds 50000 --stay 10s` ran at 80 ms. A recent title took a median of 3.23 s, and 5.63 at worst of 12. A quiet feed's took 8.68, and 14.0 at worst of 13.
So did `scripts/versus.py --visitors`, with no delay, which gives the manual its visitor. 10 KB took 0.33 to 0.42 s, and with the guard, middle or courier frozen 1.83 to 1.88, 0.71 to 0.79 and 0.22 to 0.44. 1 MB took 1.45 to 1.55. 100 MB took 124, and 121 with a middle frozen.

## Figures from other entries

[The large store](full-disks.md) was recorded in b0374ec4, and [the large leak](large-leaks.md) in e05a792e to aa3f4420. Neither was run again, and nor were the interfaces or the browser below. The browser's first download is from [its own entry](browser-client.md#size).
[The rush](a-rush-at-full-density.md) ran f2666063's network code, and `docs/how-it-works/plots/rush.csv` has that run over time.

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

**The worst gap between interfaces was the page's snippets.** It asked for two at a time, where the SDK's example asks for all ten. Since 01ce7dcd it asks for five in a call, which was not timed here.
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

## The tables that the manual had until 0.8

### A visit

These have 60 servers, 80 ms round trips and repeated raids. No fetch failed.
**Add about 0.25 s for each of a visitor's round trips on this page, or 0.5 s for 1 MiB,** since the usher [keeps cells](../docs/reference/protocol.md#the-usher) and 0.6's did not.

| Seconds | Target | 0.6 | 0.5 | 0.5 with `--no-steady` |
|---|---|---|---|---|
| 1 MiB in the first two minutes: median | 2 | **2.3** | | 2.2 to 2.3 |
| Its p99 | 4 | **5.6 to 6.1** | | 3.7 to 4.3 |
| 1 MiB from the launch: median | 5 | **5.7** | | |
| Among 50,000 feeds, a recent title from the launch: median / worst | 5 | 3.2 / **5.6** | | |
| *By commands:* | | | | |
| `client start`, then 1 MiB: median | 5 | **6.5 to 6.6** | 36 to 37 | 4.6 |
| 1 MiB at any time in ten minutes: median | 5 | **14 to 17** | 33 | 33 |
| Ten feeds' titles from the launch: median | | 3.8 to 3.9 | 124 to 131 | 3.9 to 4.0 |
| Their p99 | 5 | **7.6 to 16** | 133 to 169 | 9.3 to 26 |
| 50 KB on `pocket`, over ten minutes: median | 5 | **13 to 14** | 14 | 13 to 14 |
| In its first two minutes | 5 | 4.2 to 5.0 | 14 to 15 | 3.9 to 4.0 |

The first four rows are from `bench --mode visits`. The rest are from `scripts/visitors.py`, on a crowded machine.
There, **0.6's ten-minute visits were slow from their start in two runs of three**. In two short runs on a calm machine they were not, so "any time" may be too high.

`scripts/interfaces.py` times each feature for a visitor, with the same delay and no raids. Publishers are on `newsroom`, with no delay.

| Seconds, small / large input | Command | SDK | Page | Browser |
|---|---|---|---|---|
| Save 10 KB / 20 MB | 1.1 / 27 | 1.1 / 28 | 2.9 / 27 | 3.3 / 29 |
| Publish 30 / 4,666 files (174 MB) | 1.2 / 12 | 1.0 / 10 | 1.6 / 12 | |
| List their top folder | 2.6 / 2.2 | 2.3 / 2.2 | 2.8 / 2.3 | 3.1 / 2.2 |
| Search them, with ten snippets | 7.0 / 10 | 5.3 / 8.9 | 12 / 16 | 12 / 14 |
| Open one in a zip of them (target: 5) | 3.1 / **7.9** | 3.4 / **7.8** | 3.7 / **7.8** | 4.1 / **7.5** |

This table, the browser's waits and the search of a large leak are of builds that took about a second longer over 1 MiB, and whose page fetched fewer snippets at once.

### In a browser

`scripts/tab.py time` holds Chromium to one core and 20 Mbit/s, with 80 ms round trips and 90 servers. 0.5 has no browser reader.

| | Target | 0.6 |
|---|---|---|
| From a link to 1 MiB saved, on a first visit: median | 8 s | **9.2 s** |
| With the site cached, against the program | 1 s more | 8.0 against 7.0 s |
| The first download, with 3,000 servers in the roster | 1.5 MB | 1.3 MB |
| Memory to save 1 GB (`scripts/page.py memory`) | 300 MB | **481 MB** |

### Steady readers, and what a reader costs

| Added wait, seconds | Target | 0.6 | 0.5 |
|---|---|---|---|
| Median | | 0.34 | 0.25 to 0.26 |
| p99 | 0.6 | **0.92 to 0.94** | 0.82 to 0.91 |
| Worst | 3 | 2.3 to **3.3** | 1.4 to 1.7 |

| All servers together | Target | 0.6 | 0.5 |
|---|---|---|---|
| A second of an idle `reader`: sent | 120 KB | 114 KB | 110 KB |
| Its processor time | Half of 0.5's | **0.86 to 0.95 ms** | 0.87 to 0.88 ms |
| A visit's MB: sent | | 3.7 MB | 3.0 MB |
| Its processor time | 8 ms | **15 ms** | 24 to 25 ms |

### The peers, in short

All but our visitor ran at once, on loopback and on separate cores. Tor 0.4.9.11 had 15 relays, Tahoe-LAFS 1.20.0 had 10 servers at 3-of-10, and `scripts/versus.py` had 60 of ours.
The peers get the better of Tor's two schedulers. Figures are medians, but Tahoe-LAFS's and the longest transfers are single runs.

| Seconds | Tor | Tahoe-LAFS over Tor | 0.6 visitor | 0.6 steady | 0.5 steady | Steady lane |
|---|---|---|---|---|---|---|
| Fetch 10 KB | 0.05 | 0.12 | 0.35 | 0.60 | 0.4 to 0.5 | `reader` |
| With the middle frozen | 10 | | 0.76 | 0.74 | 0.47 | `reader` |
| With the guard frozen | 34 | | 1.9 | 2.4 | 2.0 | `reader` |
| Fetch 1 MB | 0.14 | 0.21 | 1.5 | 31 | 31 | `reader` |
| Fetch 100 MB | 3.9 | 17 | 124 | 2.5 | 1.9 | `archive` |
| With a server frozen midway | Failed | 77 | 121 | 1.8 | 1.9 | `archive` |
| Publish 1 MB | | 0.83 | | 2.8 to 4.8 | 2.7 | `desk` |
| Publish 100 MB | | 51 | | 33 | 31 | `newsroom` |
| A relay's processor time for 1 GB | 11 to 12 | | | 7 to 11 | 6 to 9 | `archive` |
| An idle server's memory, MB | 68 | 91 | | 25 | 21 | |

Our steady networks had eight cores and the others three, which may slow the peers' large transfers. Loopback flatters their small ones.
The peers send next to nothing for an idle client. Tahoe-LAFS stores 3.3 bytes for each byte of a large file, and Lanternshelf 4.5.
