# B3022: a slow guard was ten times worse than a dead one

**Found by** a model tester. Six visitors shared a guard whose line had 1 Mbit/s, and 30 KB took up to 56 s.

**Cause.** Two monitors each deferred to the other. The visit's took any slow link for the client's own line, and said that this was crowded. The steady link's began again whenever it heard so, and needed 16 to 24 s.

**Fix.** Links only report, and `control/guards/fitness.rs` judges the guard, by the bytes of both. A visit is an excuse only as far as it brings bytes. If the two links together bring less than the steady lane, the visit is not the cause.
One rule gives the verdict: three spans in a row that lack batches, two of which lack cells too.

| A span brings under | Its length on `reader` | The verdict comes after | It came after |
|---|--:|--:|--:|
| Two thirds of the lane | 1 s | 3 s | 16 s if under half, else 24 |
| 85% | 3 s | 9 s | 24 s |
| All but half a batch | 8 s | 24 s | 24 s |

In the simulator, with each of the guard's connections held to 2 or 10 KB/s, 30 KB takes 8.6 s from the launch, and 6.7 s if the guard slows down later. With the old excuse planted, those are 13.7 and 12.9.

| The tester's script, on a busy machine | Slowest reader |
|---|--:|
| 0.7, as reported | 56 s |
| The first fix, two runs | 34 and 26 s |
| Now, one run of 18 readers | 19 s |
| With that guard killed | 4 s |

**Wrong at first.** A reading lasts three round trips, and this guard's queue stretched those to about 3 s. The verdict took three readings, and the change waited for a fourth. Now their time counts, and the client leaves as soon as a warm link is ready.
**It is still slower than a dead guard,** since a long line looks the same for its first seconds, and the last readers to stay get nearly their lane.

**Not taken.** Dialling another guard as soon as a visit is too slow would tell the guard from the line at once. But every phone on a slow line would then show itself to three guards (B801).
So a guard that still brings the steady lane only lowers the visit, as a slow line does. Adding up the missing time, with one limit, was too slow for a line that is 3% short: 67 s by calculation.

**Cost.** A client whose own line falls under two thirds of its lane for 3 s now tries its two warm guards, where that took 16 s or more. The visit has stepped down by the time that it leaves, and does not step up again.
On a simulated line of 40 KB/s with no limit on its queue, a visitor now dials two more guards, where without the verdict it does not. At 36 it does either way, and from 45 it does not. At 200 it takes a detour for lack of ushers, with the verdict or without. Both are open, as [B3550 and B3551](b3550-narrow-lines-dial-other-guards.md).

**Tests.** `visits::slow_guards`, and those in `fitness.rs`.

**A test that this broke.** A client on 150 kbit/s now tries other guards sooner, and their openings lengthen the queue of the simulated line. So it blamed that line for 95 s after it was mended, where `passes::slow_lines` allows 90. Long readings were our first guess, and wrong. A window that keeps up now counts twice if its guard has never been short.
