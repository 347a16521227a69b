# Busy and idle twins, on calm and on starved cores (B860, B833, B711, K20, K21, B1750 to B1752)

**Problem.** Five known issues said that a busy client may look unlike an idle one. None was established. A tester measured them on c96b95fa, unchanged, in 85 minutes on six cores of a shared virtual machine with Linux 7.3.

| | Outcome |
|---|---|
| B833 | Not found: 0.515 (0.490 to 0.543) |
| B711 | Not found where the browser has room: 0.498 on both lanes. **Real beside four busy programs on one core (B1752)** |
| B860 | Not found at a starved guard on visits. On `newsroom` the interval is wide. **A starved client sends up to a third less when busy (B1750), and its timing tells sooner (B1751)** |
| K21 | **Shows once more for publishing on `desk`,** between middle and courier: 0.598. Not settled on `reader` and `pocket` |
| K20 | Not seen in the time of a small fetch. That is a far weaker probe than the simulator's, so it stays open |

## Method

Clients come in threes, which run at the same time. One is busy and two are idle, so each result has a control of idle against idle.
In a whole visit the three share one secret, and so their guards and paths. In other runs the roles are drawn anew for each slot of a common timetable.
Clients and guards each had a core that no holder shared. Each network had its own namespace, and loopback had no added delay.

Timing is scored by the features and models of `scripts/observer`, in windows of 2 s, with nothing preloaded. Where relay links are scored, each client is alone on its lane in a network of 12 servers.
Many networks shared the cores, so **"calm" means no stranger's work, and not an idle core.** The tables give the load. That noise may hide a sign of a few microseconds. No planted leak was recorded, but the starved runs show that the harness can find one.

The numbers of runs were written down beforehand. These departed from the plan:

- The levels of starving were found by a search, which is given below. The starved timing runs of the installed program, and the repeats, were added after it, each with its size fixed before it began.
- A slot is dropped if the harness reaches it late, whatever its role, or if a tab's save has shown no progress. That cost up to 4% of the calm slots, and up to 36% of the starved ones.
- Two sets failed to start for lack of room, and were started again a little shorter: `pocket` with 30 slots, and the starved tab with 42. Calm `newsroom` got 5 slots, not 20.

## Timing, with room on the cores

| Runs; load of the cores | Link | Busy and idle windows | AUC (95%) | Idle against idle | Largest z of 383 features |
|---|---|---|---|---|---|
| A visit on `sprint`, fetching; 9 of 1,400 s; 28 to 43% | Client | 1,296; 2,592 | 0.505 (0.477 to 0.529) | 0.551 (0.521 to 0.577) | 2.3 |
| | Guard to usher | | 0.501 (0.476 to 0.525) | 0.565 (0.540 to 0.589) | 3.0 |
| | Usher to middle (B833) | | 0.515 (0.490 to 0.543) | 0.478 (0.451 to 0.505) | 2.8 |
| | Middle to courier | | 0.473 (0.453 to 0.492) | 0.477 (0.450 to 0.503) | 2.1 |
| Chromium on `reader`, saving; 6 of 1,170 s on two cores; 18% | Client (B711) | 771; 1,560 | 0.498 (0.472 to 0.522) | 0.544 (0.504 to 0.579) | 2.1 |
| The same on `sprint`; 6 of 1,290 s; 59% | Client (B711) | 765; 1,524 | 0.498 (0.469 to 0.531) | 0.537 (0.497 to 0.574) | 2.1 |
| `desk`, publishing; 9 of 880 s; 54 to 73% | Client | 684; 1,374 | 0.498 (0.470 to 0.529) | 0.499 (0.444 to 0.560) | 2.5 |
| | Guard to middle | | **0.556** (0.518 to 0.596) | 0.501 (0.463 to 0.539) | 3.8 |
| | Middle to courier | | **0.598** (0.561 to 0.640) | 0.511 (0.461 to 0.557) | **6.4** |
| `reader`, fetching ahead; the same runs | Client | 702; 1,386 | 0.518 (0.477 to 0.553) | 0.460 (0.416 to 0.500) | 3.4 |
| | Guard to middle | | 0.519 (0.483 to 0.554) | 0.555 (0.509 to 0.602) | 2.6 |
| | Middle to courier | | **0.556** (0.509 to 0.608) | 0.520 (0.471 to 0.569) | 3.3 |
| `pocket`, fetching; 6 of 780 s; the same load | Client | 456; 912 | 0.523 (0.492 to 0.558) | 0.528 (0.489 to 0.569) | 2.3 |
| | Guard to middle | | 0.460 (0.424 to 0.494) | 0.549 (0.506 to 0.584) | 2.0 |
| | Middle to courier | | **0.556** (0.489 to 0.635) | 0.492 (0.420 to 0.571) | 2.4 |

**The scorer's intervals are too narrow.** Five of these 15 controls leave out 0.5 on the high side, and three pass the limit, where there is nothing to find. The interval resamples the scores but does not train again, and it is for the best of three models.
So B833's 0.557, on fewer windows, is within what idle clients score. With the visit's labels shuffled 40 times and the logistic models trained again, the four links scored 0.502 to 0.508, with deviations of 0.014 to 0.017, and at most 0.544. B833's link has p = 0.22, and the others 0.63 or more.

**K21.** On `desk` the courier's latest batch in a window is 3.6 ms late while its client publishes, and 1.9 ms otherwise. All nine runs lean that way. Relays hold batches only from `newsroom` up (`RELAYS_HOLD_FROM`), so nothing wider than the heartbeat's 4 ms covers the courier's work. That cause is from reading. Thirty-six couriers shared the core, and the set was not repeated.

For a while, one tab on `sprint` showed twice the bytes in every role. The harness probably counted another tab's link, on a port that was used again.

## A starved client (B1750 to B1752)

The clients share one core with busy loops, each in a session of its own at the usual priority. Rates are the kernel's counts over 4 s.

| Lane | Loops | Slots | The busy twin sends, % | Idle against idle, % |
|---|---|---|---|---|
| `sprint` | 16 | 5 | -0.0 ± 0.1 | -0.0 ± 0.3 |
| `sprint` | 40 | 5 | +0.2 ± 0.8 | -0.6 ± 2.4 |
| `newsroom` | 0 | 5 | +0.3 ± 0.2 | +0.8 ± 0.5 |
| `newsroom` | 8 | 5 | +0.2 ± 0.8 | -0.0 ± 0.5 |
| `newsroom` | 16 | 5 | -0.2 ± 0.7 | -0.3 ± 0.3 |
| `newsroom` | 26 | 20 | **-4.7 ± 1.7** | -0.1 ± 0.2 |
| `newsroom` | 34 | 12 | **-33.7 ± 5.7** | +0.4 ± 0.5 |
| The same, and nobody fetches | 34 | 8 | -0.7 ± 1.0 | +0.2 ± 0.6 |

Each ± is 2.1 standard errors, which is a little narrow for five slots. What the twins received agreed within 0.5% in every row.

| Client's link | Loops | Busy and idle windows | AUC (95%) | Idle against idle | Largest z |
|---|---|---|---|---|---|
| `sprint` | 4 | 126; 240 | 0.519 (0.449 to 0.603) | 0.541 (0.436 to 0.648) | 2.4 |
| `reader` | 4 | 132; 267 | 0.527 (0.465 to 0.599) | 0.406 (0.331 to 0.482) | 3.0 |
| `reader` | 30 | 132; 264 | **0.597** (0.519 to 0.665) | 0.541 (0.457 to 0.625) | 4.5 |
| `sprint` | 30 | 102; 195 | **0.799** (0.716 to 0.869) | 0.524 (0.402 to 0.647) | 8.1 |
| The same again | 30 | 78; 156 | **0.868** (0.807 to 0.921) | 0.483 (0.380 to 0.577) | 10.8 |
| The same, and nobody fetches | 30 | 66; 135 | 0.383 (0.274 to 0.514) | 0.432 (0.327 to 0.561) | 1.9 |
| Chromium on `reader` | 4 | 81; 162 | **0.788** (0.709 to 0.865) | 0.472 (0.366 to 0.591) | 8.1 |
| The same again | 4 | 69; 156 | **0.617** (0.511 to 0.702) | 0.515 (0.435 to 0.597) | 6.3 |

**The cause.** Linux shares a core between sessions first, so a client's threads have one share between them. Beside 34 loops that is 2.7%. The scheduler's own counts show an idle client's paced thread using 2.4% and its work 0.2%, and a busy one's 1.3% and 1.4%.
`rank.rs` gives both threads the same weight, and `give_way` only shortens the work's turns. Nothing stops the work while the beat is late, and `next_tick` then skips ticks.
Timing tells before any tick is lost, since the whole process waits while it pays back what its work took. On `sprint` beside 40 loops the paced thread waits for a core 64% of the time when busy, and 33% when idle. Beside 30, a window's worst jitter is 11 ms against 5, which the gate's hold of 5 ms and spread of 4 do not cover.
A tab's worst jitter is 18 ms against 11. The same cause is likely, with the whole browser as the session, but its threads were not traced.

**What might cure it,** untried: let work spend only what the beat leaves of the share. A brake that acts once a tick is late would mend the rate, but not the timing.

## A starved guard (B860)

| `newsroom`, 20 slots each | Idle twins receive, of the lane | The busy twin receives, % | Idle against idle, % | The busy twin sends, % |
|---|---|---|---|---|
| Guards beside 26 loops, and no holder | 79% | +4.1 ± 11.9 | +9.2 ± 14.2 | +1.4 ± 3.1 |
| All servers on one core, beside 8 loops | 92% | +4.5 ± 10.5 | +1.4 ± 2.2 | +0.2 ± 0.8 |

The twins changed guards, which makes any two differ. The intervals leave out the 14 to 19% of B860, but not 5%. The busy twin was 5% below both others in none of the slots.

## Whole visits

Each row has 4 triplets on `reader` or 8 on `pocket`, among 18 servers, for 690 s (the last two rows 660 s). That covers every step, the end, and the opening of the warm links. The busy twin fetches throughout.
A fault kills, freezes or cuts off two servers of any house for 3 to 20 s, about twice a minute. Each figure is against the first idle twin, with a 95% interval.

| Setting | Lane | Sent, %: busy; idle | Received, %: busy; idle | Ends within 1 s | Spans of 20 s over 5% apart: busy; idle |
|---|---|---|---|---|---|
| Calm | `reader` | +0.09 ± 0.29; 0.00 ± 0.02 | +0.14 ± 0.48; 0.00 ± 0.01 | 4 of 4 | 0; 0 of 136 |
| | `pocket` | +0.01 ± 0.07; +0.02 ± 0.06 | 0.00; 0.00 | 8 of 8 | 1; 0 of 272 |
| Faults | `reader` | +0.86 ± 2.64; +0.03 ± 0.11 | +0.06 ± 0.29; +0.03 ± 0.13 | 4 of 4 | 1; 0 |
| | `pocket` | -0.03 ± 0.07; 0.00 ± 0.08 | +0.03 ± 0.03; +0.03 ± 0.05 | 8 of 8 | 3; 1 |
| Guards beside 30 loops | `reader` | -0.01 ± 0.04; -0.02 ± 0.03 | +0.18 ± 0.73; +0.11 ± 0.41 | 4 of 4 | 0; 0 |
| | `pocket` | 0.00 ± 0.02; -0.01 ± 0.06 | +0.01 ± 0.01; -0.01 ± 0.06 | 8 of 8 | 7; 5 |
| Clients beside 50 loops | `reader` | **-1.50 ± 0.47**; -0.02 ± 1.16 | +0.14 ± 0.98; 0.00 ± 1.80 | 4 of 4 | **12**; 4 |
| | `pocket` | +0.26 ± 0.82; +0.07 ± 0.39 | +0.23 ± 0.85; +0.02 ± 0.40 | 7 of 8 | 19; 13 |
| Faults, with guards beside 15 loops (45 at first) and clients beside 30 | `reader` | +0.78 ± 2.98; -0.13 ± 1.29 | +2.61 ± 7.88; +0.05 ± 3.04 | 4 of 4 | 9; 5 of 132 |
| | `pocket` | +0.14 ± 0.79; +0.13 ± 0.78 | -0.05 ± 0.36; -0.06 ± 0.42 | 8 of 8 | 14; 13 of 264 |

- Starved twins start seconds apart, which parts some spans. One busy `pocket` twin ended 20 s *later*, probably because it started after a mark.
- In one triplet with faults, the busy twin's visit moved to another guard 3 s into a cut of two other servers, and its steady link stayed. That fits the search for an usher. The idle twins did not move. In the same triplet an idle twin alone dialled one more guard, so one case shows no cause in demand.
- The earlier sign, that only the idle twin's visit ends early on full processors, did not come back in any of the 60 triplets.
- In the last setting all `reader` twins got far less than a whole visit, and two busy ones received 6 and 7% more than their first idle twins. Four triplets cannot settle that.

## K20

One courier ran, with 80 ms round trips, 0.1% loss, and 20 Mbit/s from each other holder. Twelve pairs of `reader` clients fetched 190 files of 2 KB, each after a rest of 70 s. In half of 1,105 trials the partner had just read the file. The cores were about 85% busy.

| Score | Just read against not | Idle against idle |
|---|---|---|
| The fetch's time | 0.498 (0.465 to 0.528) | 0.480 (0.437 to 0.527) |
| That, against a second fetch | 0.497 (0.466 to 0.529) | 0.500 (0.447 to 0.549) |
| A forest on both | 0.487 (0.452 to 0.523) | 0.550 (0.501 to 0.598) |

The courier loaded only 1.5 blocks a trial, and the lane's tick is 100 ms. The simulator's spy is handed the times of 48 blocks. So this does not refute its 0.62.
A first try on `desk` had fetches of up to 48 s, on cores that were nearly full. The tool that adds delay was probably overloaded, which was not confirmed. It was stopped after about 250 trials, and not scored.

## Not tried

Firefox, `archive`, timing on a visit's later steps, a whole visit on a long line, a processor quota in place of busy loops, and one network alone on an idle machine.
