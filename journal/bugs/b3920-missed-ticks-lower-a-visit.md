# B3920: a guard's missed ticks lowered a visit for good

**Found by** [the second run among 3,000](../where-the-time-goes.md#the-second-run-among-3000), where lowered visits made ten of the 23 slowest fetches.

## What the record showed

| Of the guard's cores, its host withheld | Visitors of 20 s | Lowered |
|---|--:|--:|
| Under 60% | 956 | 0 |
| More | 36 | 7 |

Three of the 80 who stayed went to `trot`, after about 200, 360 and 70 s with one guard. Those guards' hosts withheld 65, 65 and 30%. All three stayed on `trot` behind later guards.

**Our wrong guess** was B790's rule. It needs a quarter of the ticks to be missed for 3 s just before a mark, and the client's own rule needs only 15% for 4 s.
The record does not name the rule. But a step down after minutes of the same starvation fits a sum, and [B3551's](b3550-narrow-lines-dial-other-guards.md#b3551-just-too-slow-for-a-step) was new in that run.

## Cause

The client adds up what a link has not brought, and takes 2 s of that for a queue on its line. But a guard never makes up a missed tick (R7), so those add up too, however fast the line is.
A lower step mostly has the same tick, so the guard misses as many, and the visit goes down again. One stall of 4 s did the same by the older rule.

## Fix

A link that lacks no batch in three windows in a row has proved its line. If it later falls behind, it is replaced by a link on the **same** step. That drops the cells that have queued at the guard, which was all that the lower step did for it.
The new link must prove the line anew, so a line that has really slowed steps down two windows later than before. A visit has eight such renewals, and pays for their openings from its budget.

A visit still never rises (R8), and both tests count only padded batches (R7). A guard gains no new power, since it could already close any link or leg.

In the simulator, 400 KB was fetched every 15 s for 300 s, with 12 servers, 80 ms and the old timetable. Each figure has two seeds and 40 fetches, and came before the limit of eight, which none passed.

| The guards stand still for about | Before: median / p90, s | The step at 300 s | After | The step | Renewals |
|---|---|---|---|---|---|
| 0.15 s after every 3 | 3.0 / 6.2 | `trot` | 2.6 / 3.0 | `jog` | 2, 2 |
| 0.3 s after every 2.5 | 3.7 / 8.0 | `trot` | 2.9 / 4.5 | `jog` | 2, 1 |
| 0.1 s after every 0.7 | 6.8 / 8.0 | `walk` | 2.7 / 3.4 | `jog` | 6, 6 |
| 0.15 s after every 1 | 8.4 / 15.3 | None | 2.8 / 3.9 | `jog` | 8, 8 |
| A third of 6 s, once | 2.1 / 5.0 | `trot`, `jog` | 2.1 / 2.3 | `jog` | 1, 0 |
| A third of 15 s, once | 4.7 / 5.1 | `trot` | 2.1 / 5.0 | `trot`, `jog` | 1, 1 |

On three lines whose rate kept changing, from 1.3 times what `trot` needs to 0.3, 0.6 or 0.8 times, visits ended on the same step as before. They had one renewal at most, and none of nine dialled another guard (VIS5).

**Still so.** A stall that outlasts the new link's first seconds lowers the visit, as does one at its start ([B880](b880-a-starved-guard-lowers-the-step.md)).

| Not built | Why |
|---|---|
| Forgive what a proved link lacks, with no new link | The cells still queue at the guard, since the link has only 2% of slack |
| The guard says how many ticks it missed | The same, and the client would take a guard's word |
| Rise again on a later mark | R8 forbids it, and few would rise together |

**The benchmark** now gives each fetch its visit's `lowered_by` (`guard`, `short-windows` or `arrears`) and `renewals`.

**Tests.** Those named `b3920_…`, in `carrier::control::tests`, `visits::starved` and `visits::slow_guards`.
