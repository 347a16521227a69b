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
calm runs scored **0.58** (0.55 to 0.62) from guard to middle, most of all by the delay of acknowledgements, against 0.51 for `8220ccf`. In 12 later calm runs each, `fc8305e` scored 0.51 there and `17a9901` 0.53. There is no 8-core sample of the old design with these features.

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
needs a privilege, and lets a flood of links starve everything else. Turning groups off in the test would only hide it, since systemd makes such groups too. I expected that only spreading the seals
over time would cure it.

## Work that ends its own turns

A 48 MiB publish seals about 200 stripes in a second or two. Each costs the couriers' core 4 ms and the client 1 ms. I logged how late the beat's alarms rang, by phase, which ranks designs in
a minute. A toy with four sessions on one core then showed the cause. Linux lets a thread run until its 4 ms tick, however short a turn it asked for, so debts
come in steps of 4 ms. The toy's sleeper woke 20 ms late (p99), 15 ms with 200 µs turns, and 0.6 ms when the workers yielded every 100 µs.

| During seals, wake-ups over 1 ms late (idle: under 0.7%) | Courier | Client | Client beside a busy loop |
|---|---|---|---|
| `fc8305e` | 35 to 39% | 3 to 4%, p99 6 to 10 ms | 9 to 11%, p99 18 to 28 ms |
| Shorter turns alone* | 20% | 3% | |
| Seals paced at 100 a second, receipts checked one at a time* | 18% | 0.7% | |
| Short turns, and a call that makes Linux look at the clock, not a yield* | 17% | 1.7% | |
| Short turns and yields* | 1.3% | 5% | |
| The same, receipts checked one at a time | 2 to 4% | 0.7 to 1.3% | 9 to 12% |
| **The same, checked on the publish's own thread** | 2 to 3% | 0.2% | 10%, p99 4 ms |
| Checked on another thread, with a yield every three columns (not landed) | 2% | 0% | 2 to 3% |

Starred rows are single runs on a shared machine. Pacing does little, because a tick's seals still reach the courier together, and by calculation it would add 50 s to a gigabyte.
Yields inside socket calls, or after each of a courier's calls, added little to those after each task step and blocking job.

My reading of the seventh row: Linux interrupts work only if the waking thread is the best of all that wait, and a second waiting work thread can be better. The last row needs a way to yield from inside
`StripeReceipts::check`, and is the next thing to do for a client on a crowded core.

**A yield forfeits the rest of the turn.** Beside a busy loop in the same group, the toy's worker got 4% of the core with turns of the usual length, 40% with 150 µs, and 50% without yields. In a group of its own it
kept 50%. So work gives way only if the kernel confirms the short turn.

**The longest gap was too regular.** Of 250 gaps between pieces in a window, the longest stayed under about 3.5 ms, so one wait behind a busy loop stood out (z = 6.7 in 7 runs). Now up to a
tenth of the gaps are stretched, by up to their whole span (z = 2.9). In those 14 runs a side the classifier showed no gain from it (0.52 without, 0.55 with, ± 0.03), so I kept it on the z-score alone.

The design was then scored once, on new runs. Each of 48 machines with 4 cores recorded both commits for 390 s, half of them in each order. `17a9901` also has a few unrelated changes.

| `newsroom` | `fc8305e` | `17a9901` |
|---|---|---|
| Middle to courier | **0.568** (0.556 to 0.583) | 0.509 (0.494 to 0.522) |
| Publishing alone, and runs told | **0.625**, 47 of 48 | 0.509, 26 of 48 |
| Fetching alone | **0.570**, 41 of 48 | 0.509, 27 of 48 |
| Client link | 0.530 (0.515 to 0.545) | 0.510 (0.497 to 0.523) |
| Publishing alone | 0.544, 38 of 48 | 0.497, 23 of 48 |
| Fetching alone | 0.509, 25 of 48 | 0.528, 34 of 48 |
| Beside a busy loop | 0.508, 8 of 12 | 0.538, 11 of 12 |
| `desk`: guard to middle, middle to courier | 0.517, 0.514 | 0.525, 0.527 |

The last three rows got worse, though their intervals overlap. The old build leaked in fetching too, which pacing seals would have left.

On six 8-core machines with 30 servers each, a 200 MB publish took 30.4 s against 29.8, and 10 KB 0.62 s against 0.60. Fetching the 200 MB on `archive` took 2.70 s with both, though an earlier
two pairs of 100 MB gave 1.72 to 1.73 s against 1.61 to 1.67. With 2,000 readers, two pairs cost 0.71 to 0.72 ms a reader-second against 0.73 to 0.77.

Those runs had no frozen couriers and no publishing `reader`, so two more sets were recorded. The second was made because the first had three parts over the limit.

| | First set | Second set | Pooled |
|---|---|---|---|
| Frozen couriers, `desk`'s client link; 16 runs each | **0.557**, 14 told | 0.539, 10 told | 0.550, 26 of 32 |
| Publishing, `reader`'s client link; 16 and 20 runs | **0.569**, 14 told | 0.497, 9 told | 0.523 |
| The same, guard to middle | **0.561** | 0.518 | 0.501 |

The last two look like chance. The first half repeated, and no feature stood out (|z| under 4, among 383). It was 0.48 on 8 cores at `70328bd`. It was not followed up.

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

## The runs behind the threat model

`scripts/observer/` runs real clients and 12 real servers in a network namespace of their own, and captures their packets with tcpdump.
Clients, guards, middles and couriers get separate cores. Each client takes up activities in random order: idle, fetching, publishing, or
retrying a key that cannot be found. It is its lane's only client, so its relay links carry no other traffic.

Two logistic regressions and a random forest learn to tell idle from busy in 2 s windows, from sizes, gaps, phase against the tick, the pieces of a batch,
acknowledgements and TCP windows, both ways, with nanosecond timestamps. Each run is scored by models that never saw it, and the best
model is reported. An AUC of 0.5 is chance, and the limit is 0.55. The brackets are 95% intervals. [Protocol](../docs/reference/protocol.md#departure-times) describes when packets
leave. So that a shared core does not make them late, work offers up its processor between steps, once it has run for 100 µs.

The table had 10,014 windows on `reader`, 10,934 on `desk` and 13,442 on `newsroom`, and 3,804 with frozen couriers. Three rounds give intervals of about ± 0.03.

The first rows pool 84 runs of 390 or 480 s of the code at commit `17a9901`: 32 calm, 28 with the clients beside busy loops, 12 with a slow client disk, and 12
with couriers and holders that sit on their answers. The `reader` client published in 36. Frozen couriers had 32 more runs, and each control 3. Each run had an otherwise idle virtual machine to
itself, with 4 AMD EPYC cores and Linux 7.3, so four servers share each core and three clients another. The hosts had other guests.

Split by setting or activity there are 66 smaller scores. An activity is compared with the idle windows of the runs that have it. Such a part fails the test only if its whole interval is over the limit,
and none does. The highest is just over: fetching on `reader` between guard and middle, 0.552 (0.535 to 0.571), or 0.56 with 20 µs of noise on each timestamp, as a switch would add.

The misses in full. The last two are from version 0.3.

- **A patient watcher may do better.** Given all of a run's busy and idle minutes, the model picks the time with frozen couriers on `desk` in 26 of 32 runs. Beside a busy loop it picks a client's busy time in
  22 of 28 runs on `reader` and 21 on `newsroom`, and with stalls in 11 of 12 on `reader`. Chance is half. These are the most lopsided of 75 such counts, so some may be luck.
- **A busy program on the client's core still delays it.** While it checks the receipts of seals, a tenth of its wake-ups are over 1 ms late, against under 0.5% when idle.
  Random delays cover that in a 2 s window, but a large file's seals last longer than the test's second or two.
- **Before Linux 6.12, work keeps its processor**, because giving way there could starve it. No such kernel was measured. A build that never gives way scored
  0.57 (0.56 to 0.58) on `newsroom` between middle and courier, and 0.63 for publishing alone, which a patient watcher picked in 47 of 48 runs.
- **`desk` is not held between relays.** One set of 14 shorter runs, with publishing as the only activity, scored 0.60 (0.55 to 0.63) from guard to middle, and its twin 0.50.
- **`pocket` and fetching ahead were measured only on an overloaded machine,** which hides faint signals, and with no faint control. The control scored 0.97 or more. In 12 runs, a lone `pocket` client that
  fetches or fetches ahead scored 0.46 (0.42 to 0.51) on its own link, 0.52 (0.46 to 0.58) from guard to middle, and 0.50 (0.46 to 0.55) from middle to courier.
- **Fetching ahead on `reader` is not yet shown to meet the limit.** Eight clients' links scored 0.52 (0.48 to 0.55) in 1,232 windows. But two runs of a lone client, with 254 windows, gave 0.60 (0.53 to 0.68)
  on its link, 0.58 (0.51 to 0.65) from guard to middle, and 0.51 from middle to courier.
