# Every packet at a moment that we drew

**Problem.** Holding each batch for a random time ([link-timing.md](link-timing.md)) left `newsroom` at 0.56 to 0.57 between relays, and scattered parts over the limit.

**Method.** On 8 cores, 14 runs of `8220ccf` showed nothing that chance could not explain, so they could not have ranked designs. On 4-core machines the leaks are stronger
and a run costs half. So designs were compared there: 20 to 40 runs of 330 to 400 s each, half calm and half with a busy loop, one machine a run. A pooled AUC is good
to about ± 0.02. Each feature's z-score over spells pointed at causes long before a classifier did. The figures are the logistic model's.

| Design | Client link: `reader`, `desk`, `newsroom` | Middle to courier, `newsroom` (publishing) | What told most |
|---|---|---|---|
| One held write (`8220ccf`), two sets | 0.53, 0.53, 0.54; 0.55, 0.46, 0.54 | **0.58, 0.58** (0.63, 0.63) | Acknowledgements 0.35 µs slower; the span of a batch; 7 µs of phase on `reader` |
| The same, and guards hold `desk` too | 0.50, 0.50, **0.60** | **0.58** (0.64) | The client's TCP window; acknowledgements |
| Pieces of 60 KB on a fixed grid | 0.52, 0.49, **0.55** | **0.56** (0.63) | Acknowledgements, z = 4.8; the window, z = 6.2 |
| Pieces, and acknowledgements only at our reads (`eb51118`) | 0.54, 0.50, 0.55 | 0.50 (0.58) | The shortest gap between pieces, z = 6.8; `reader`'s jitter, z = 3.9 |
| Wandering delays, each piece timed from the last (`31ffaa8`) | 0.53, 0.52, 0.52 | 0.53 (0.62) | `reader`'s quickest acknowledgement, +0.5 µs, z = 6.4; stalls during seals |
| **And slow links acknowledge late too (`d5b4fdb`)** | below | | |

The second and third rows were steps towards `eb51118`, and have no commits of their own. `eb51118` removed the first.

The last design was scored once, on new runs, with features that a reviewer had added and the best of three models:

| | Client link: `reader`, `desk`, `newsroom` | Middle to courier, `newsroom` (publishing) |
|---|---|---|
| 8 cores, 60 runs of `70328bd` | 0.50, 0.50, 0.51 | 0.52 (0.53) |
| 4 cores, 15 runs of `70328bd` | 0.51, 0.54, 0.53 | **0.56** (0.64) |
| 4 cores, 15 runs of `8220ccf` | 0.54, 0.52, **0.58** | **0.56** (0.63) |

So on held links the causes that lay in microseconds no longer show, and on crowded cores one that lies in milliseconds has taken their place. `desk` is not held between relays: on 4 cores its
calm runs scored **0.58** (0.55 to 0.62) from guard to middle, most of all by the delay of acknowledgements, against 0.51 for `8220ccf`. That was not followed up. There is no 8-core sample of the old design with these features.

## The causes

- **The window.** We clamped it once. Linux sets the clamp again when it revises its estimate of a packet's overhead, and one client offered 10 MB. Its window
  then fell by what we had not yet read. The clamp is now set around every call.
- **Acknowledgements.** We had made Linux acknowledge on arrival, so that our reads would not show. But its own few microseconds depend on the caches. Now it does not acknowledge
  until we read. My first try only removed the clamp, and most packets were still answered at once: the window that it offers settles one piece below the
  free space. What works is lowering the clamp by one step after each call.
- **Fixed jitter averages out.** 7 µs against a spread of 200, over 20 batches, is enough. A mean that is itself drawn again every few seconds cannot be averaged within that time.
- **Late pieces bunched.** With all moments planned at the tick, a late wake-up sent two at once, and their gap was the speed of a copy.
- **Seals, on a shared core.** Gaps between pieces passed 6 ms, 4 to 10 times in 9 s of publishing, with four couriers on one core.

| For the seals | Gaps over 6 ms, five machines |
|---|---|
| As built | 4 to 10 |
| Work threads at nice 10, or in the idle class | 3 to 8; 2 to 6 |
| The beat at real-time priority | 0 or 1 |
| As built, with `sched_autogroup_enabled=0` | 0 or 1 |

Linux schedules each session as a group, so the beat waits while its process pays back what its work took from the other three. Priorities inside the process cannot help. Real time
needs a privilege, and lets a flood of links starve everything else. Turning groups off in the test would only hide it, since systemd makes such groups too. Spreading the seals
over time should cure it, at the cost of a slower publish; it was not built.

## Wrong guesses

- I expected pieces alone to do it. They made more acknowledgements, each as telling as before.
- I feared that late acknowledgements would upset BBR. At 80 ms and 0.5% loss, 60 MB on `newsroom` took 9.9 to 10.2 s against 9.8 to 11.1, and 5 MB on `desk` 11.0 to 11.5 against 11.0 to 11.6.
- I expected steering loopback packets to the receiver's core to show a much larger leak from waking it. In 10 and 16 runs it did not.

## Changes to the test

- **Two controls.** Wandering absorbs a 0.5 ms leak, which scored only 0.69 on `desk`'s client link. That control must now fail the product's limit by its whole interval, and
  a new one of 4 ms must pass 0.9. That asks less of the small one than before.
- **An activity is scored only against runs that have it.** The final runs first failed: publishing on `reader` scored 0.75 to 0.92. Only 20 of the 60 readers published, and their runs have
  fewer windows, so coarser ranks. The forest was telling the runs apart: with no publishing window at all, and idle ones relabelled at random, it scored 0.74. Against the same runs, it is 0.51 to 0.53, and at most 0.55 with blurred timestamps.
  A second relabelling scored 0.77 on the client's link and 0.94 from guard to middle, and 0.53 and 0.52 against the same runs. With a sixth of the idle windows, the interval is now ± 0.04.

## Cost

A reader's request leaves 1.5 ms later on average, and its answer is read 2 ms later. Servers now hold by lane, not by size, so dense links of readers no longer wait 8 ms at each hop.
