# The middle ticks down, and the usher has no cushion (B2122, B2541)

**Problem.** A courier knows which packets it sent again, so a gap in a visitor's cells at the guard names the reader ([B800](bugs/b800-lost-packets-mark-a-visit.md)).
The usher hid gaps by keeping every cell for 225 ms. That was a fifth of a small fetch, was paid twice by a megabyte, and still showed any longer loss.

**Decision.** The middle sends exactly one cell down a visit's leg on each tick, and an empty one if the courier's is late (`8fbd48ce`). The link's own batch asks for it, so it needs no timer and adds no wait.
Later cells then queue for as long as the loss lasted. So the cushion is as deep as this courier's link has needed, which is mostly nothing.

## Options

| Option | Verdict |
|---|---|
| A cushion that is sized by the link to the courier | By calculation 150 ms at 80 ms, which saves 75. Its depth would change with each tail, which the guard would see. Not built |
| **The middle ticks** | Chosen. No loss of any length leaves a gap |

The hard part is to end a queue that is no longer needed. All of these are by calculation, and only the last was built.

| Way | Why not |
|---|---|
| Tell the courier to skip | A queue is often left from the tail before, so a `Skip` would tell a courier that it does not have a first tail. It is now only for queues of over 400 ms |
| Tick 2% fast | That is all of a client link's slack, and takes 2.5 s for each cell |
| Send one more cell now and then | The guard sees it, a little after the courier's loss |
| Make every tail a tick shorter | It costs 1.25% of the rate always |
| **Drop that many of the tail's last cells** | The client is told with the handover, and asks the next tail. Neither the guard nor the courier sees anything |

## What it gains by itself

`raid_wait --visit --round-trip-ms 80 --stay 120 --seeds 8`, in the simulator, before the timetable changed. The commit also has B3020's fix, which the simulator's quick dials hardly need.

| Seconds | Cushion | Tick |
|---|---|---|
| 200 KB, median of 1,590 | 1.11 | **0.90** |
| Its p99 with no raid | 2.01 | **1.15** |
| Documents, median / p90 | 1.09 / 2.31 | 0.88 / 1.90 |
| 1 MiB from the launch, median of 96 | 5.70 | 5.24 |

We did not expect the second row. The cushion was part of the leg's round trip, which left the middle's lead too short to announce the next tail in time.

| Named at launch among 2 million: the guard / a stranger | Cushion | Tick |
|---|---|---|
| `reader`, 0.1% loss | 0.96 / 0.95% | 0.78 / 0.85% |
| `reader`, 0.5% | 0.80 / 0.57% | 0.90 / 0.73% |
| `pocket`, 0.5% | 1.00 / 1.00% | 0.79 / 0.80% |

That is `privacy::collusion::losses`, with 128 visits a row, so the differences are noise. The first column is from B800's entry.

## Costs, and what was left

- A tail that has had a loss brings up to 400 ms of cells fewer. With 0.5% loss on every link, 200 KB took a median of 1.35 s against 1.44, so most of the gain is then gone.
- A new leg's rest now ends as its first courier is asked, 0.7 s sooner. Headlines have that much less room.
- Losses between the middle and the usher now show at the guard. Only those two know of them, and with the guard either can already name the reader's middle.
- Steady lanes have no usher, and still pass cells on as they come.
- Relays' ticks and the heartbeat are as they were. [A shorter heartbeat](a-visit-traced.md) gains about 0.1 s for a fifth more processor time.
