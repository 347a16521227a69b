# Give a visit a burst and then one rate, and step it down in place

**Problem.** A visit spent half of its bytes in two minutes, and ended at 48 KiB/s. So a megabyte in its ninth minute took 15 s, and that set the p99 of all documents.
Each step was a new link, with about 3 s in which no tail ran. `pocket` had no visit for its last 200 s.

## The timetable that stayed

**576 KiB/s for 110 to 130 s, then 280 until the age of 590 s, `trot` until 600 and `walk` until 610.** A visit begins at the age of 10 to 30 s. [The last section](#the-burst-lasts-as-long-as-in-07) has its scores and waits.

## The second timetable

It had 864 KiB/s for 50 to 70 s, and then 276. The first one, which the later sections measure, had two faults:

- Its burst ended after 10 to 30 s, which [split pasted keys in half](#what-the-burst-costs). Hiding goes before speed, so the burst now outlasts most of them, and `jog` has what the same 275 MB leave.
- It lasted up to 630 s, and NET3 promises 600. The history's judge had been raised with it, and is back at 600. A visit then lasted 570 to 590 s, since the next mark would allow 610. The low steps stay, as the crowd of a lowered visit.

| `privacy::crowd` on `reader`, one run: at launch / pasted | 2 million | 100,000 | 5,000 |
|---|---|---|---|
| A burst of 10 to 30 s | 0.97 / 0.080% | 19 / 1.6% | 87 / 24% |
| No burst | 0.93 / 0.056% | 18 / 1.1% | 86 / 17% |
| **A burst of 50 to 70 s** | 0.93 / **0.050%** | 18 / **1.0%** | 86 / **19%** |

`privacy::collusion` gives pasted keys 0.07, 1.3 and 20%, where 0.7 published 0.06, 1.1 and 18%.

**The mark of 330 MB for a mean visit is now missed:** the model below gives about 395 MB, against 328 with the short burst and 492 in 0.7.
The waits were not measured again. By calculation a megabyte on `jog` takes 0.3 s longer, or 4.5 s, which is on its mark. The low steps begin 40 s earlier, within the 570 s over which the p99 was taken.

## The first timetable

Servers send 4.44 bytes for each of a visit's lane, and the steady link adds 22 MB. With log-normal stays (median 120 s, σ 1.2), that model gives 492 MB for 0.7.

| KiB/s | Servers' MB for a mean visit | Why not |
|---|---|---|
| 0.7: 864, 320, 96 and 48 | 492 | |
| Flat 304 | 285 | See [what the burst costs](#what-the-burst-costs) |
| 864 for 20 to 40 s, then 296 | 349 | Over the mark of 330 |
| 864 for 0 to 20 s, then 320 | 320 | One launch in six would have no burst |
| 864 for 20 to 40 s, then 256 | 321 | A megabyte takes 5 s |
| 864 for 10 to 30 s, then 300 | 328 | Built, and then replaced as above |

A burst must end on a mark, so a visit now counts from the last mark that is at least 10 s old. The flat step has to last 570 s, and the two low steps keep 20 s each, so that a lowered visit has a crowd.
That crowd is now about 1% of visitors on each, where it was 7 to 9%. No game scores that. A visit lasted up to 630 s, within the same 275 MB.

| Simulator, `raid_wait --visit`, 80 ms, a raid each minute, 4 seeds | 0.7's timetable | Now | Mark |
|---|---|---|---|
| Documents over 570 s: median / p99 | 1.76 / 16.2 | 1.24 / **4.43** (3,795 fetches) | 5.5 |
| 1 MiB in the ninth minute: median | 14.9 | **4.18** | 4.5 |
| 50 KB on `pocket`: median / p99 | Not run | **4.60** / 16.2 (3,830) | 5 / 12 |

The later build also had the middle's tick and resumed legs, so these are not the timetable's gain by itself. By calculation it gives 10.5 of the ninth minute's 10.7 s.
**What got worse:** from the burst's end to the second minute, a megabyte takes 4.2 s where it took 2.3, and 200 KB 1.3 s where it took 0.9.

## What the burst costs

A courier sees a tail's lane. In 0.7 nearly every pasted key was on `sprint`, so the lane told nothing. Now it splits those askers in half. The game `privacy::crowd` ignored lanes, and its spies now use them.

| Clients online | At launch: 0.7 as published; no burst; burst | Pasted |
|---|---|---|
| 2 million | 0.88; 0.93; 0.97% | 0.05; 0.056; **0.080%** |
| 100,000 | 17; 18; 19% | 0.9; 1.1; **1.6%** |
| 5,000 | 85; 86; 87% | 16; 17; **24%** |
| 1 MiB from the launch, median of 192 | | 7.6 s with no burst, and 5.45 with it |

That is within the game's limits, and beyond its noise: a calculation gives 1.55 times. We scored it only after the timetable was in. The design with no burst is `ef874fce`, removed in `e26d505a`.
Later fetches hide better than in 0.7, which no game scores: they are one crowd, and take steady circuits for 20 s in place of 160.

**Not tried:** a burst of four more legs on `jog`. Couriers would then see one lane, but three times as many of them would see each fetch.

## `pocket`

Its 11.4 MB allow a flat 12.5 KiB/s, at which 50 KB takes over 5 s by calculation. So it has 15 KiB/s for about 400 s, and then `amble`. That has only 6, so that the steady link's 4 join it.
16 KiB/s for 360 s failed B743's test, whose median then fell on `amble`.

**Its p99 is missed.** Of the slowest 45 in two seeds, over a third were asked around the step to `amble`, which is a new link on a slow tick. Most others followed a lost middle or usher.
A smaller cell cannot hold a handshake's reply, so that step cannot be in place until notes may span cells going down.

## A step in place

| Option | Verdict |
|---|---|
| Dial the next link early | Running legs send full cells, so both would have to fit the line. Reads under way would be lost |
| The courier skips cells | A cell of 22 KB every 150 ms adds to each round trip |
| Shrink a running tail | Its courier would see the mark on every tail, fetch or no fetch |
| **Each tail has its own lane, and the leg follows its tails** | Chosen. Four seconds before the mark the client orders smaller tails. Hops see the smaller cells, and give back the room |

The last large tail is cut short on a beat, which dates the start to 20 s for a fetch on it, as a fetch across a step always did.
A leg keeps its tick, so `trot` now has one of 50 ms. `walk` keeps 100 ms and a link of its own: at 50 ms it would cost a rush 7% of its room, and the steady circuits carry fetches while it opens.
In the test, no 20 KB fetch across a step takes 2 s.

**What failed.**

- A guard that died during the notice cost 3.2 s, not 1.5. The urgent order for a smaller tail took the cell that must start the standby.
- A client that was frozen across the step drained 7 s of large cells at the lower rate. It now dials anew.

## The rush

At the target's density a guard has 60 MB to send for each newcomer. The steady link takes 23 of those. The rest makes 16.6 MB of visit, since a guard sends those bytes again as an usher.

| `rush --visitors 400 --servers 12 --victims 0,1,2`, one seed | Report: median at launch | Pasted: median / p99 | All: p50 / p90 / p99 |
|---|---|---|---|
| [Before](a-rush-at-full-density.md) | | | 254 / 282 / 347 |
| This timetable, shared evenly | 258 | 255 / 348 | 256 / 289 / 334 |
| The oldest give way first, so a newcomer has its share at once (`2fa8704e`, removed in `10f0e2c2`) | 240 | 466 / 620 | 372 / 593 / 619 |
| Shared evenly, with ports of 1.25 : 1 : 1 and the same sum (`--guards 1.25`) | 255 | 254 / 414 | 254 / 287 / 414 |

The trial lent only 74% of the guards' room, so a tuned one would do better at launch: 187 s by calculation. It would still leave later askers the steady lane. With wider guards, middles are as full as guards, and nothing is gained.

**The mark of 100 s is missed, and by calculation cannot be met on these ports.** It needs 20 MB within 100 s, and 20 more by 340 s for those who ask later. Both links together bring 28 MB by then.

**A thinner steady link** was not built. A byte of visit costs guards twice what a steady one does, so in a rush thinning would lose 20 MB of each reader's to gain 9. In a calm it would save 6%.
And if it followed the grant, a guard could move the fetches of a home with a pass (R23).

## The slow end came back

The two changes above were measured only after they had landed, with `raid_wait --visit --round-trip-ms 80 --seeds 4`.

| Simulator, seconds | Short burst, 630 s | Now | Mark |
|---|---|---|---|
| Documents over 570 s: median / p99 | 1.24 / 4.43 | 1.27 / **10.3** (3,826 fetches) | p99 5.5 |
| 1 MiB in the ninth minute: median / p99 | 4.18 | 4.48 / 21.2 | median 4.5 |
| 200 KB in the first step: median / p99 | 0.92 / 1.72 | 0.92 / 1.48 (373) | 0.9 / 2.7 |

**So the documents' mark is missed again.** `jog` now ends 530 to 550 s after the start, so about one ask in twenty meets `trot` or `walk`, and the large ones among those are over 1% of all. That cause is calculated, and fits the ninth minute's p99.

**To try first:** let `jog` run to the end, at about 260 KiB/s, and find another crowd for visits that have been lowered. A megabyte would then take about 4.7 s.

## The low steps share the last 20 s

Asks are even, so the share of them that meets a low step is also the size of a lowered visit's crowd. Only the time after 570 s gives a crowd for nothing, and 10 s of that was unused, since steps had to end on marks.
They need not. An end at a fixed age is the same for all who count from one mark, so it dates a start to 20 s wherever it lies.

| Option | Verdict |
|---|---|
| `jog` to the end | A guard could put one visitor alone on `trot` |
| Count from the last mark, as 0.7 did | The burst would last 40 to 60 s and split more pasted keys, or 60 to 80 s and cost `jog` 8 KiB/s |
| Each visit draws one low step | Twins that start together would differ (VIS4) |
| No burst, and 340 KiB/s | By calculation 320 MB for a mean visit, and 3.8 s in the ninth minute. But a megabyte from the launch took 7.6 s for 5.45 |
| **`jog` until 590 s, and 10 s for each low step** | Chosen |

| `raid_wait --visit --round-trip-ms 80 --seeds 4`, seconds | Before | This change alone | Mark |
|---|---|---|---|
| Documents over 570 s: median / p99 | 1.27 / 10.3 | 1.24 / **4.77** (3,937 fetches) | p99 5.5 |
| 1 MiB in the ninth minute: median / p99 | 4.48 / 21.2 | **4.46** / 6.42 (224) | median 4.5 |
| 200 KB in the first step: median / p99 | 0.92 / 1.48 | 0.92 / 1.48 (373) | 0.9 / 2.7 |

The burst is as it was, so the games of pasted keys, which end by 110 s, see no change.

**What got worse.** The crowd on each low step is halved, to about half a percent of visitors, which no game scores. Eight of the twelve slowest fetches are still large ones that were asked for after 560 s.
A visit that begins at the age of 10 s has 3 MB to spare for links that open again, where it had 10, both by calculation. Warm links come 20 s later. The servers' bytes for a mean visit stay near 395 MB, so that mark is still missed.

## Is the pasted key's higher score noise?

Partly. We ran `privacy::collusion` on three sets of seeds, and scored each set of visits twice: as it is, and with the tails' lanes hidden from the spies.

| Pasted, %, with lanes / without | 2 million | 100,000 | 5,000 |
|---|---|---|---|
| Seeds 1 to 4, as published | 0.067 / 0.053 | 1.30 / 1.04 | 20.1 / 15.5 |
| 11 to 14 | 0.086 / 0.075 | 1.67 / 1.46 | 21.8 / 18.5 |
| 21 to 24 | 0.100 / 0.087 | 1.90 / 1.66 | 23.0 / 19.4 |

Seeds move the score by more than it rose since 0.7, and the published set was the luckiest, so the threat model now gives the mean. But **the lane costs 15 to 30% on every set,** since about one pasted key in nine comes after the burst.
The game gives those askers no rivals among visitors who are over two minutes old, who are on `jog` too, so it overstates that. A burst that outlasted them all would leave `jog` about 215 KiB/s.

## The burst lasts as long as in 0.7

No game may score worse, so the burst again ends at the age of 140 s, and pays for that with its rate. The design with 864 and 276 KiB/s is `de258760`, replaced in `72ed4441`.

| KiB/s, within the same 275 MB | Servers' MB for a mean visit | Verdict |
|---|---|---|
| 864 until 80 s, then 276 | 399 | The lane costs pasted keys 15 to 30% |
| Flat 344 | 317 | By calculation a launch takes 7.2 s, where 0.7's took 6.2 |
| 864 until 130 s, then 212 | 451 | By calculation it misses the documents' p99 |
| 576 until 130 s, then 288 | 378 | Not built. A guard's steps come on marks, so they would stand alone if everyone's came 10 s later |
| **576 until 140 s, then 280** | **381** | Chosen. It leaves about half a megabyte more for links that open again |

The model is the one above, which gives 0.7 493 MB. **The mark of 330 is still missed.**

### Scores

Each set of visits was scored twice, with the tails' lanes and without, by a patch that was not kept. **The lane now tells nothing:** one of 1,152 pasted keys in these two tables came after the burst.

| `privacy::collusion`, pasted, % | 2 million | 100,000 | 5,000 |
|---|---|---|---|
| Seeds 1 to 4 | 0.079 | 1.58 | 19.0 |
| 11 to 14 | 0.076 | 1.50 | 19.7 |
| 21 to 24 | 0.073 | 1.43 | 20.8 |
| **Their mean,** the same with lanes and without | **0.076** | **1.50** | **19.8** |
| The mean at 864, with lanes / without | 0.084 / 0.072 | 1.62 / 1.39 | 21.6 / 17.8 |
| At launch, the mean | 1.12 | 19.7 | 84 |

| `privacy::crowd` on `reader`, at launch / pasted, % | 2 million | 100,000 | 5,000 |
|---|---|---|---|
| Seeds 1 to 4 | 0.94 / 0.068 | 18.0 / 1.34 | 86 / 18.0 |
| 11 to 14 | 0.92 / 0.066 | 17.8 / 1.35 | 86 / 19.5 |
| 21 to 24 | 0.91 / 0.061 | 17.6 / 1.16 | 86 / 18.1 |
| At 864, seeds 1 to 4 | 0.93 / 0.050 | 18.0 / 1.01 | 86 / 19.0 |
| 0.7, as published | 0.88 / 0.05 | 17 / 0.9 | 85 / 16 |

That looked worse than 0.7's published figures, so we ran 138353d5's own game on the same three sets.

| 0.7, at launch / pasted, % | 2 million | 100,000 | 5,000 |
|---|---|---|---|
| Seeds 1 to 4 | 0.88 / 0.066 | 17.2 / 1.31 | 86 / 18.0 |
| 11 to 14 | 0.84 / 0.064 | 16.3 / 1.28 | 84 / 19.0 |
| 21 to 24 | 0.89 / 0.062 | 17.4 / 1.25 | 86 / 18.3 |
| **Its mean** | 0.87 / 0.064 | 17.0 / 1.28 | 85 / 18.4 |
| **0.8's mean** | 0.92 / 0.065 | 17.8 / 1.28 | 86 / 18.5 |

**Pasted keys hide as well as in 0.7,** whose published figures were lower than its code gives. **A request at launch scores 5% higher,** on all three sets, so that is probably no noise. It was so with every timetable of 0.8, and with no burst.
The likely cause is the quicker launch, which leaves the time of a first read less spread. That was not traced. `privacy::collusion` was not rerun on 0.7.

### Waits

| Simulator, `raid_wait --visit --round-trip-ms 80 --seeds 4`, seconds | 864 and 276 | 576 and 280 | Mark |
|---|---|---|---|
| Documents over 570 s: median / p99 | 1.24 / 4.77 | 1.19 / **4.98** (3,814 fetches) | p99 5.5 |
| 1 MiB in the ninth minute: median / p99 | 4.46 / 6.42 | **4.42** / 5.95 (218) | median 4.5 |
| 200 KB in the first step: median / p99 | 0.92 / 1.48 | 1.00 / **1.50** (643) | 0.9 / 2.7 |
| 1 MiB from the launch (`--stay 0 --turns 25`): median / p99 of 1,200 | 5.15 / 7.95 | 5.48 / 8.91 | 3.5 / 7 |
| A search among 1,000 files, in the burst ([its table](reading-ahead.md)): median | 2.8 | **3.12** (16) | 4 |

The first three rows and the search at 864 are earlier runs, so other changes lie between. **What got worse:** a launch by 0.3 s, and 200 KB by 0.08 s. Both already missed their marks.

Among 750 servers only a short run was made (`--seeds 2 --stay 60`), with too few fetches for a p99. The medians were 1.08 s for 164 documents, 1.15 for 200 KB (143) and 5.13 for 24 launches.

### What had leaned on the old rate

We had expected only tests' numbers to change. Three tests found code that did, and its fixes are in the figures above. None was measured by itself.

- A new tail asks for a share of its window, so that its partner gets half of the first stack (B832). Three eighths was half only at 864 KiB/s, and is now nine sixteenths.
- A courier's run-up of three cells had opened TCP's window wide only because a cell was half as large again as the first window. With smaller cells, a tail's were held for 36 ms. It is now two batches of two cells, which is a ninth fewer bytes than before.
- A guard kept room for a greedy address ([B3900](bugs/b3900-room-kept-for-a-greedy-address.md)).
