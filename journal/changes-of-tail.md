# Make a change of tail cheap, and keep tails short (B3620 to B3622)

**Problem.** [Among 3,000 servers](where-the-time-goes.md), 200 KB took 1.5 s on its first two tails, 2.2 if both changed, and 4.5 to 10 if it met five couriers.

## What the [trace](a-fetch-hop-by-hop.md) showed

- **Slow start costs every fetch,** not only those at a change. A new link's first cells are late, the middle fills the gap with empty ones, and all later cells of that tail wait as long.
- **The handover counted on warm holders.** It left reads with the old tail that needed 0.3 s more, and asked again only after the last cell.
- **Five couriers are mostly a symptom.** A read meets a dead holder, is cut off by its tail's end or given up, and starts afresh at a courier that meets the same holder. [Its first answer was then thrown away](bugs/b3620-late-answers-were-thrown-away.md).

**Our wrong guess** was that slow dials make sound tails look silent. With no fault, none of 970 tails was given up. With a tenth down, 20 of 480 were, which is no more than the share of dead couriers.

## What changed

1. A courier pads a new `sprint` link with three batches of a cell's size, between its handshake and its first tail (`relay/run_up.rs`). That is 66 KB, or 3.8% of a tail that has a link to itself. Slower steps fit the first window.
2. A handover allows 0.3 s for holders, not 0.1.
3. The next tail is asked as soon as cover comes in place of an ending tail's answer (B3620).
4. Whichever tail brings a byte first counts (B3621).
5. The next tail opens before the ending one's reads move (B3622).

`hops.py run --servers 240 --visitors 16`: 200 KB at 80 ms, with about 190 fetches a run, so two fetches decide a p99. No build here has [the race for holders](cold-holders.md).

| Median / p90 / p99, s | No fault | Waited at the middle, ms | Those asked again: median | A tenth down |
|---|---|--:|---|---|
| Before | 1.28 / 1.94 / 2.39 | 83 | 2.04 | 1.45 / 2.83 / 4.11 |
| 1 and 2, with 0.4 s for holders | 1.25 / 1.69 / 1.92 | 36 | 1.64 | |
| **1 to 4** | 1.29 / 1.53 / 2.23 | 43 | 1.50 | 1.42 / 2.36 / 3.47 |
| 1 and 2, and tails of 12 s | 1.27 / 1.39 / 2.00 | | 1.61 | |

The wait at the middle is the first change's gain, and the next column the others'. The fifth was not measured: single traces show it costing 0.23 s.
With other random victims, "before" gave 1.35 / 2.53 / 5.20, and "1 to 4" 1.46 / 2.44 / 3.53 over 387 fetches. One more pair ran while the machine was overloaded: 1.85 / 3.40 / 5.60, and 1.71 / 4.04 / **17.4**, when the delay line stood for 3.8 s.

**The price.** A read that is only late is now shown to the next courier too, a little more often than before. No game counts that.

**A wrong step.** Bytes from a courier that had been given up at first counted as progress. On starved servers a `pocket` fetch then ended with its file after 83 s, where `starved::b825_…` wants the file or a refusal within 63. They no longer count, as before.
That case passes by its seed: without these changes it took 72 s on two seeds of twelve.

## Longer tails lost

They would take another 0.15 to 0.3 s off the p90, and nothing off the median. But a courier links all that one tail carries.
`privacy::linking` has a reader pause for 4 s between two files. None of six pairs shares a visit's tail, and all share one of a new steady reader's, which last 12 to 18 s. So tails stay at 4 s. The trial was a multiplier as in `6b46286e`, and was not committed again.

## Asking the other leg sooner gained nothing

A stuck read waits 2.1 s before it is repeated. We tried 1.3, which is `read_patience` with 3/2 in place of 5/2, on `raid_wait --visit --round-trip-ms 80 --slow-start` and the timetable with a burst of 864 KiB/s.

| Median / p90 / p99 / worst, s | Fetches | 2.1 s | 1.3 s |
|---|--:|---|---|
| Documents, 60 servers, six seeds, stays of 200 s | 2,136 | 1.16 / 3.77 / 4.72 / 7.53 | The same |
| Documents, 300 servers, two seeds, stays of 150 s | 521 | 1.34 / 4.13 / 5.04 / 5.63 | 1.38 / 4.07 / 5.01 / 7.43 |
| 200 KB in that run | 211 | 1.13 / 1.33 / 1.83 / 3.97 | 1.13 / 1.33 / 2.18 / 3.97 |

So hardly any read waits that long in the simulator. It would show more reads to a second courier, and was not kept. Real holders on starved machines may differ.

## Left untried

- **A longer lead.** A handover leaves 14 cells where an answer takes 20, so reads in the last 0.3 s still wait. A first tail must have the same lead, or it shows.
- **Lives of two or three beats,** so that a visit's two tails seldom change together, and reads that avoid a tail which is about to end.
- **Fewer ticks in a row.** Relays' ticks and heartbeats are 0.2 s of the round trip, and the holders 0.25 beyond their floor.
