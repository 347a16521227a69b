# A launch, traced frame by frame

**Problem.** A megabyte from the launch took 5.4 s in the simulator with TCP's slow start, and 5.7 among 60 real servers, against a mark of 3.5. [The beat must stay](the-launch-keeps-its-beat.md). That entry left some leads untried, and put them at 0.7 s.

**Decision.** Three small commits take 0.2 s off every launch, and up to 0.6 s more off one that meets a dead server. **The mark is missed,** and no design that we found meets it while hiding as well and keeping forward secrecy.

## Why the wait for the beat overlaps nothing

A reader hides among those whose first read could have come at the same moment. So the delay from a start to a courier's first sight must be spread over 2 s, from the least that the luckiest client can do.
That client waits for no beat, and needs every exchange in a row. Wherever the random wait stands among them, the median is their sum and one second. Only a shorter chain helps.

| Seconds at 80 ms | Floor | 60 real servers, before |
|---|--:|--:|
| From the start until the order is at the middle, with the usher's hold | 1.16 | 1.64 |
| The wait for the beat, on average | 1.00 | 1.00 |
| The courier's dial and handshake, the first errands, and the head's way down | 0.76 | 1.47 |
| The rest of the megabyte | 1.19 | 1.42 |
| In all | 4.11 | 5.53, or 5.67 at the median of 150 |

## What each change gains

`raid_wait --visit --round-trip-ms 80 --stay 0 --slow-start --calm`, with 80 launches a row. The median of so few moves by 0.1 s with the beat's luck. The slowest has waited a whole beat, and moves by 0.03.

| Each row adds to the one above | First tail: median / slowest | 1 MiB |
|---|---|---|
| Before | 3.05 / 4.05 | 5.40 / 6.35 |
| The guard's first eight batches double from 4 KB | 2.95 / 3.95 | 5.30 / 6.20 |
| The request names the ushers, which the guard dials at once | 2.90 / 3.85 | 5.25 / 6.20 |

With a fault, by `visits::launch`, which has no slow start:

| Seconds until the first order | Before | After, at most |
|---|---|---|
| No fault | 1.29 | 1.24 |
| The first usher is frozen: a built leg no longer waits for one whose usher is silent | 1.94 | 1.34 |
| The first guard is killed: the visit connects to the next together with the steady link | 1.79 | 1.48 |

The last column has the tests' limits. These changes have not been timed on real processes.

In raids, with 600 launches each and [the quicker holders](cold-holders.md) in the second, 1 MiB went from 5.45 / 6.24 / 8.94 s to 5.25 / 6.14 / 8.05 (median / p90 / p99). Six launches decide that p99, so its gain is mostly luck.

**Hiding.** None of these changes the spread. `privacy::crowd` names 0.98% on `pocket`, of a limit of 1.08. A guard is told ushers that it would have learnt a round trip later, in a request of one length. The small batches follow the clock alone.

## Wrong guesses

- **Naming the ushers gained nothing by itself** (6.34 s at the slowest, against 6.30). The usher's reply then waited 0.15 s behind the link's own padding, which TCP's slow start had held back. That is what the small batches are for.
- **We meant to send the first `Create` with the request.** The guard's dial takes longer than the welcome's round trip, so the usher's name is all that it needs so early.
- **A timer for a tail whose partner never comes.** In one trace the rest of the root was asked for 0.5 s late, since nothing woke the dispatcher. In a test the steady circuits' cells did so within 0.1 s, so we left it out. The second run in raids had it.
- **Couriers' keys in stock would save 0.25 s, and not 0.6.** The client must still name the courier, get its key and send the errands. Only the dial would overlap that.

## Not built

All figures are by calculation.

| Option | Gain | Why not |
|---|---|---|
| Every guard keeps a one-time key of each usher and middle in stock, and every middle one of each courier | 0.8 s and six ticks | It is the one way to near the mark. But it is three million keys, which a restart voids, and which take hours to fetch |
| Keys that last an hour, and that all share | The same | A seized server could open that hour's requests |
| The order goes with the middle's handshake, unsealed | 0.4 s | The usher learns the courier, and any holder knows what that one read |
| The middle draws the first courier | 0.4 s | A spy draws a spy |
| A key that names two stacks | The lane runs dry for 0.2 s among 60 real servers | 375 characters for every large file, which older readers cannot open |
| 1.5 s for the first dial, and not 3 | 1.5 s of the p99, which is a frozen guard | On a slow line two more guards would learn the address ([B801](one-guard-in-a-visit.md)) |
| One second for TLS, once TCP has answered | 1.9 s of it | It helps with a frozen process, and not with a seized machine. A satellite's proxy answers TCP at once, so its users would pay as above |
| A standby takes over from a first tail that is lost | 0.9 s, for a tenth of the launches in a raid | It begins off the beat, and the guard sees when (B111) |
| **An order names a second courier, which the middle dials if the first is slow** | The same | The best lead. The guard would see nothing, and later tails would need fewer standbys. It must be a race, or long paths would lose their beat |

## Why it hides worse than in 0.7

A request at launch scores 0.93% among two million, where 0.7's scores 0.88. We printed the game's delays from a start to the courier's first sight, for 768 launches of each version.

| Seconds | Least | p25 | Median | p75 | p95 | Most | Width of an even spread that hides as well |
|---|---|---|---|---|---|---|---|
| 0.7 | 2.04 | 2.58 | 3.19 | 3.74 | 4.16 | 4.50 | 2.29 |
| 0.9 | 1.96 | 2.61 | 3.14 | 3.58 | 3.98 | 4.16 | 2.08 |

**The beat gives 2 s to both.** The chain before it varied by about 0.45 s in 0.7, and now by 0.2. That accident was worth a tenth of the crowd, and the score, which also counts pasted keys as rivals, moved by half of that.

By calculation a random wait of up to 0.6 s before the first order would bring it back, for 0.3 s on every launch. It was not built: the simulator's clients all have the same round trips, and real lines differ by more than that.
