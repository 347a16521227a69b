# A pair of spares at each middle, and tails that stay short (B3020, B3021)

**Problem.** On real processes, failed ushers and middles made half of the slowest 1% of fetches, with waits of up to 12 s. With no fault, a read that met a change of tail cost 0.9 s. [The bugs](bugs/b3020-healthy-legs-are-abandoned.md) have the causes.

**The floor** for a fetch that begins as a relay fails is a calm fetch, 0.7 s for 10 KB at 80 ms. A frozen relay adds the 0.36 s for which a lost packet must be waited.

## What each change gains

`visits::spares`, in the simulator: 10 KB that is asked for as the usher or middle fails.

| Change | Without, s | With: killed; frozen |
|---|---|---|
| Spares that share no relay come first, and displace others. Earlier spares had been lost | Up to 3.9, in 8 of 32 | 0.7 to 0.8; 1.1 |
| A leg with no standby counts as a spare, and waits for one in place of a beat. The failure is just after the launch | 2.0 to 6.1 | 1.3 to 2.1 |

So a failure costs what the floor says, and one handshake more in a visit's first seconds.
Standbys are still ordered only after the first tails, and at a random moment. Sooner, one more courier would learn the beat on which the visit began.

**Seven legs, not six.** The third middle had one leg, so a takeover there ran at half the rate for 2.5 s on `pocket`. A pair costs one more idle leg and standby. We saw that in one trace, and did not measure its gain alone.

**Not built:** closing all legs behind a relay when one falls silent. The relay's own `Stalled` comes at about the same time, and the table leaves nothing to gain.

## Handovers

A trace of real processes showed what the simulator does not. A courier answers 0.3 to 0.65 s after it is asked, and the leg's round trip is 0.45 s. The lead of 1 s then leaves no head start, so the change of tail is announced late.
`raid_wait --slow-start` now models TCP's first round trips, and `--spread-ms` makes dials slow.

| 200 KB at 80 to 160 ms with slow start and no raid, about 240 fetches | Median | p90 | p99 |
|---|---|---|---|
| The dispatcher counts on all of the last cells | 1.61 | 2.33 | 2.70 |
| It takes off what a late handover lacks (`8a8fd60b`) | 1.61 | **1.86** | 2.67 |

**Longer tails lost** (`6b46286e`, taken out in `2cbf5f33`). With 12 s on the flat step, 200 KB took a median and p90 of 1.38 and 1.58 s, against 1.38 and 1.59. The p99 was 2.3 against 3.2, which two fetches of 240 decide. That build also had [a shorter beat](the-launch-keeps-its-beat.md).
A tail carries one feed, so by calculation catching up would take three times as long, and a courier would see more of one reader's files. No game scores that. Real links may gain more from long tails than the model does, and that was not run.

**Left untried:** a courier that pads a new link before its tail runs, so that TCP's window is open. By calculation it saves 0.1 s on the top step at 80 ms, for 2% of a courier's bytes.

## All together

`raid_wait --visit --round-trip-ms 80 --first 100`, on seeds that nothing was tuned on. "After" also has the new timetable and legs that outlive their guard. The simulator has no slow start here, and servers' work takes no time.

| Median / p99, s | Fetches after | Before (`dd752e77`) | After |
|---|--:|---|---|
| Documents over 570 s. "Before" had seeds 0 to 3 | 4,141 | 1.76 / 16.2 | 1.20 / 4.45 |
| 50 KB on `pocket` | 3,832 | No figure | 4.63 / 15.2 |
| 200 KB in the first step | 977 | 1.11 / 2.13 | 0.92 / 1.72 |
| The same, with 1% loss on the reader's line | 220 | 1.17 / 2.42 | 0.98 / 1.90 |
| The same, with round trips of 80 to 200 ms | 217 | 1.44 / 3.56 | 1.25 / 2.46 |
| 1 MiB from the launch | 480 | 5.75 / 12.8 | 5.25 / 8.5 |

Five of the 4,141 documents took 8 to 16 s, three of them after a killed middle. They were not traced.
On the old `pocket` over a tenth of the fetches passed the limit of 120 s. The measure probably went on asking at the rate of the visit after that had ended, so we do not count the run.
