# Keep a visitor to one guard (B801, B802, B803)

**Problem.** [The usher's check](usher-checked-from-outside.md) left three leaks under default settings. In the worst, a warm guard and the middle both saw a visitor come and go, and named it 88% of the time.

**Decision.** During a visit a client has no warm links. It dials other guards when its own is silent, starved, unfit or slow to connect, and hangs up on them once one works.
Warm links open 640 s into the timetable. That is a mark, so it dates the start only to within 20 s.

## Warm guards (B801)

A spying tenth has the middle and a warm guard, but not the active one, 1.7% of the time. Its mark is 1.5%. Scores are among 2 million clients.

| Option | The pair | A tenth | |
|---|---|---|---|
| As it was | 88 to 92% | 2.6% | Measured |
| The usher keeps the leg running | The same | 2.6% | It cannot forge the client's cells, or order its tails |
| Dial warm guards up to a minute late | About 30% | 1.6% | Calculated. The quit alone leaves seven rivals |
| Hang up on them after the start | 3% | 1.15% | Calculated. Among 100,000 it is about 50%, and a day's visits share a middle |
| **No warm links** | **0 of 72 visits** | **1.08%** | Measured, with no faults |

The price is 0.4 s on [a visitor's p99](failed-guards.md). A visit never used a warm link, except to learn that its own line worked. These got worse too:

- The steady circuits have no spares behind another guard. By calculation a failed guard costs a publish, or a fetch with a pass, up to 3 s more in those ten minutes.
- A visitor hears one guard's headlines and roster. If its lists are still three hours old after 80 s, it dials the others. Otherwise a guard could keep a brief visitor on one roster for good.
- It stays with the guard that took over until the visit ends, and not for a minute. A dropped connection is dialled again at once, so that need not change the guard.
- A pause of its own line makes it dial two others for a moment, and the middle sees that pause too (B843). No game scores this.

**What failed.** After half a second offline, a visitor ended on a guard far down its list. With one link to lose and not three, it had not yet tried them all, which was the sign to start over. Three failures are now enough.

## Going round the usher (B802)

| Fetches on steady circuits, in the 20 s after | Before | Now |
|---|---|---|
| All three ushers are killed | 26 of 26 | 0 of 30 |
| All three are frozen | Not run | 0 of 22 |
| Nothing, with a pass | 39 of 39 | **39 of 39** |

If no usher answers for 3 s, the visit's link tries the next two guards, which have other ushers. The steady link stays, and a full usher counts as an answer.
Six ushers would have been simpler, but a spying guard would find a friend among them 47% of the time, and not 27%.

**A pass has no cure within the price.** None of these was built, and the reasons are by calculation. A guard [must not be able to hurry](one-visit-for-everyone.md) such a client's fetches.

| Option | Why not |
|---|---|
| Use the visit at the steady rate | Its couriers would see a fetch at a 27th of the tails' rate, so one server would know that a reporter reads the file |
| Fetch at full rate, and hand the bytes over slowly | The same shows once the buffer is full. And a grant still frees the steady lane for a publish |
| An usher on steady circuits, with a pass | The guard would see who has one |
| The same for everyone | 150 KB a reader-second, where 120 are allowed |

So such a reader hides as a steady one does, which `client status` now says.

## Zones (B803)

Ushers avoid their guard's zone by the rule that couriers have. With three zones, that alone would put all three ushers in a given other zone one time in eight. So the third comes from another zone, if one of the best 16 does.
With two zones, losing the other one takes every usher until the stewards drop them.

## Left as they were

B800 needs a middle that ticks downwards, and B111 needs legs that resume. Both were parts of [lockstep](lockstep.md), and neither is small.

One version of this change moved the random stream, and scenario 1000000004 then told a steady publisher "full" (B840). Half of the holders were retiring, and two had refused writes. By the code, all of those sign that they have no room.
The next change moved the stream again. The cause is still there.
