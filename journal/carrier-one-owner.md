# The carrier has one owner

**The problem.** 39 of 279 recent bugs were in the carrier and the relay. Two tasks, one for steady links and one for visits, shared a mutable `GuardSet` at 37 lock sites.
Each had its own endpoint and its own way to dial and retry. The visit's control flow was nested `async` loops, which only a whole simulated network could test. "My guard or my own line?" was asked in six files.

## What it is now

| Part | Job | May not |
|---|---|---|
| `link/` | `Link`, the one endpoint. A `Policy` (`steady`, `visit`) says which legs to build and what to watch | Know of another link, or judge its guard |
| `control/` | `handle(event, now) -> actions`. `messages.rs` lists both | Lock, sleep, dial or read a clock |
| `control/guards/blame.rs` | Every verdict between a guard and the line | |
| `control/visit/` | A visit as phases, with its timetable and budget apart | Change `GuardSet`: it has only a `&` (R8) |
| `driver.rs` | The one task that dials, runs the links and keeps the timer | Decide anything |
| `port.rs` | Hands a link's events to the controller, and rings links that have new orders | |

The rest of the client reads a `Report`, which the driver writes only when it changes. Before, status and `down_rate` took locks in the work pool that a link took on every tick.

## Options

| Option | Verdict |
|---|---|
| Links queue events, and the driver drains them | No lock at all. But a link reports, reads its role and changes its beat in one step, and would need two. That changes the order of things in every run, so traces could not check the rewrite. Not built |
| The driver polls every link itself, with `&mut Control` | Each link would be polled on every other's wake-up. Not built |
| **Links call the controller through a port** | Chosen. One lock is left, since a task must be `Send`. Only that task takes it |
| The visit reacts to a change of guard at once | It still looks every 40 ms, since no time was to change. Dropping `GUARD_LOOK` would save 20 ms on average, and 25 wake-ups a second |

## How we know that nothing changed

With `PACKET_TRACE=FILE`, each simulated run logs a digest of every packet's time, ends and size. We ran 147 tests of the carrier, guards, visits, interruptions, capacity and privacy on both versions.

| Runs | Count |
|---|--:|
| Identical | 420 |
| Differ, as they do between two runs of the old code: the test's tap spoils random bytes | 1 |
| Differ after the client was frozen for 20 s | 2 |
| Differs, in a test in which the machine sleeps | 1 |
| Differ, in threads that the log does not name | 4 |

We traced one of the frozen pair. After the freeze, the old code read a visit's backlog to its end before the dispatcher ran, and the new code lets that run in between, at the same instant. Other reads then went to each courier.
The other five were not traced. One likely cause is that the one task notices a sleep at a visit's tick too, so up to a tick sooner.

The traced runs keep ready tasks oldest first. With the usual shuffle, one more wake-up changes every later draw, and nothing could be compared. For the same reason the old code was given the new order of starting its tasks.

## Tests that were already lucky (B77)

All 147 held on the old code with tasks in order. With `SEED_SHIFT=100`, four failed there:

| Test | How |
|---|---|
| `carrier::every_lane_runs_at_its_rate` | 10 KB on `pocket` was over its limit, at 1.31 s |
| `feeds::twins::twins_that_differ_are_told_apart` | It missed a planted bug |
| `interruptions::a_distrusted_circuit_that_cannot_be_replaced…` | 12.7 s on `pocket` |
| `visits::starved::b825_a_start_after_half_of_the_middles…` | 85 s on `pocket`, with stalls of 2 s |

None was changed or traced.

## Not done

The health monitors share a `Meter`, and are not merged. `link/throughput.rs` still judges a steady guard over 8 s from its own counts, and `control/visit/line.rs` a visit over 1 s. One rule would change when guards are left, so it belongs with [B3022](bugs/b3022-a-slow-guard-holds-visitors.md), which has since replaced the first.

## Where the next changes go

| Change | Start at |
|---|---|
| Leave a slow guard (B3022) | `blame.rs`: `note_visit_link` takes any slow visit for a crowded line. Both links' `Reading`s reach the controller |
| Resume a leg through another guard | `Course::look_at_guards` and `next_link`. `Dial` would carry what the old link's legs leave behind |
| A spare that is always ready | `link/visit.rs` and `link/legs.rs` |
| Change the rate in place | `Course::step_down` dials today. Put the lane in `Orders`, and take it up in `Policy::rephase`, as a steady link does its mode |
| A lane for a chosen time | `control/steady.rs`, `next_lane` |
