# Why the first legs and tails failed their tests

[Circuits that are cut at the middle](legs-and-tails.md) were held back at first (`85382854`). Seven tests failed, and the slowest 1% in raids waited 0.98 s, against 0.68 on 0.5.
Most causes were found by printing every cell and errand of the slowest fetches.

## The causes

| What failed | Cause | Fix |
|---|---|---|
| `privacy::own_guard`: a key came 2.4 s after its stripes were offered (B600) | A handover threw away the answers to calls that were on their way. A seal was asked again, and the guard's next stall held it. We traced this on seed 7, in 1 publish of 48 | The old tail's answer still counts. Then 0 of 48 |
| Small fetches with no raid, p99 0.79 s (B601) | A read's wait behind other reads was taken for a slow holder, so a circuit took no read in its tail's last 1 to 2 s | Only cover counts as slowness |
| The same | The middle guessed how many cells a tail would still bring. One too many cost a round trip | The courier is told the count, and makes it up. With the fix above, 0.56 s |
| `feeds::starved`, and a test in `room` | Not traced. Both passed after those three fixes | |
| `a_stocked_desk…` | `ready` returned 0.4 s before a tail's first cell. A third of the runs also take 4.5 s, not 2.7, because a tail is about to end and both stripes queue on the other | `ready` waits for that cell. **The second cause stays, and the test sits at its limit:** 5 of 12 runs are prompt, and it asks for 6 |
| `a_distrusted_circuit…` on `pocket` | The circuit was shunned for 12 s, and a leg whose next courier was frozen lost 9 s more. We first blamed orders that took every upward cell. Slowing those passed the test, but only by luck | It is shunned for 8.6 s on every lane, and a leg is no longer given up the moment that its next tail is late |
| `fast_starts_cost…`: 64 readers against 65 (B602) | A guard booked a client's uplink only as its legs began to run, so how many it admitted was a race | It books both ways with the link |
| A month on `pocket`, 0.01% over | A cell's number took four bytes | Two |
| `feeds::hiding` | Not traced. The broadcast has replaced what it tested | |

The new timing showed one more. A leg whose courier had no room gave way to a spare, whose middle was full too, and the reader had half a lane for over 10 s. Such a leg now keeps its place, unless a spare has a roomy middle. Keeping it always cost a beat where a spare would have done.

## Waits in raids

`raid_wait`, added wait in seconds. Each row adds to the one above.

| | Seeds | No raid, p50 / p99 | Raid, p99 |
|---|---|---|---|
| 0.5 | 100 to 107 | 0.25 / 0.44 | 0.68 |
| Held back | 100 to 107 | 0.36 / 0.79 | 0.98 |
| Slots of half a tick | 100 | 0.35 / 0.79 | 0.89 |
| The handover's fixes | 100 | 0.35 / 0.56 | 0.79 |
| 4% of slack on links with few circuits, which drains the handshake's extra cell | 100 | 0.32 / 0.55 | 0.75 |
| All of it, with less slack for a tail's frames | 100 to 107 | 0.32 / 0.53 | **0.82** |

**That is still worse than 0.5.** Its relays and couriers ticked just after a client's cell came, which saved about 0.07 s on quiet links and marked the client. A tail's ticks follow the beat, and a raid often costs a second round trip.
A tick of 50 ms on `reader` should win that back, for twice the wake-ups. We did not try it.

## What failed on the way

- Admitting a client by both of its rates shut `desk` out of guards of 1.5 MB/s. It is admitted by the downlink, as before.
- Announcing a tail a tick later on `desk`, so that no cells queue before it opens, gained nothing in `a_stocked_desk…`. Longer tails would only move their end past that test's upload. An upload that goes on across tails would cure it.
- Booking a leg at 104% of its cells, not 108%, had middles send up to 1.7% over their bandwidth.

## Tests that the first version changed

Loosened, because a first tail waits for a beat, or a long one must be earned:

- `fast_start::waits`: a frozen guard gets 2 s more, and a fetch from the launch 6 s, not 4. `feeds::visits`: stories get 15 s, not 12.
- `slow_lanes::a_load_goes_up_whole…`: 200 s, not 160. `feeds::starved`: a tail may stop taking errands 0.5 s early.
- `capped_holders`: each reader has two circuits within 10 s, not all at one instant. That hides real churn on tiny, full couriers.
- `carrier::a_courier_that_ignores_drains…`: 56 circuits, not 54. `a_distrusted_circuit…` no longer expects the same couriers afterwards.
- `feeds::twins` and `privacy::cells` count only legs.

Tests that killed couriers to break a path now kill middles. Two were deleted with their mechanisms: `a_first_circuit_that_nothing_can_replace…` and `as_many_circuits_run…`. Commit `476de87c` has the whole list.
