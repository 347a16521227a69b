# Give every start one visit, and lower rates instead of refusing (K19, K23)

**Problem.** By default a megabyte took 33 s. The fast start was off since [its paths and first circuits named the reader](bugs/b66-fast-start-by-choice.md). A full fleet answered "busy".

**Decision.** A visit is an ordinary client link on a spare lane. It follows one timetable, keeps one middle from the whole house, and draws each tail's courier anew.
With [tails on a beat](legs-and-tails.md) that can be the default. Tiers, the ten feed legs, the waiting line, remainders and the guard's second kind of link are gone. The [protocol](../docs/reference/protocol.md#visits) has the rules.

## Choices

The reasons are by calculation unless they give a measurement.

| Question | Built | The other option |
|---|---|---|
| When does a step fall? | On marks of 20 s, by the guard's clock | Counted from the start, a fetch that spans a step would date it to a beat. Marks of 32 s would cost 11 MB more, to keep two whole minutes at the top rate |
| How does it step? | A new link, which leaves about 3 s without tails | Overlapping links would raise the rate by a third for a moment, past a line of 10 Mbit/s |
| Which rates? | 864, 320, 96 and 32 KiB/s, all in the timetable | With two steps, the rates for slow lines and full guards would have no ordinary crowd, and a guard could mark a client with one |
| A fetch while no visit tail runs | Waits up to 7 s | The steady tails would add 4%, and show couriers two more middles, of the guard's 16 |
| Feeds | One feed a tail, so one every 2 s | Ten feed legs cost 170 KB/s. Titles now come by broadcast. Ten feeds' stories take 20 s in the simulator, where they took 14 |
| The ration | Sixteenths of a whole visit, five whole ones a day, and no need for an absence | Exact bytes would record how long each visit was |
| A steady reader's lower step | `pocket` | A gentler step would have no crowd on an ordinary day |
| Room for those who step down | They displace the newest reader, who then steps down too | A reserve of a tenth would be idle on every other day, and run out at 1.6 times the capacity |
| Zones | A guard of another zone must be in the client's top 16. The guard's zone is avoided only if a third of the couriers' weight is elsewhere | Under a strict rule, one server in a zone of its own would get every client |

## A home with a pass (K19, K23)

A guard that grants a visit hurries a fetch, and with it the publish that the reporter makes next.

| Option | Verdict |
|---|---|
| No visit with a pass | The guard would see who has one |
| Fetch fast, and hold a publish until the steady lane would have finished | It misses the time that a person spends reading in between. A publish that did not wait for the fetch is delayed by a grant, which marks it as well. After 100 MB the hold is 50 minutes |
| Fetch fast, and hold publishes to a clock that no grant moves, such as the visit's end | Every start would hold a publish for ten minutes, and a long fetch still moves it |
| **Run the visit as cover** | Nothing that the reporter does is hurried. The price is 33 s a megabyte on `reader`, and the visit's data for nothing |

K23 came from feed circuits that shared links between relays with the steady ones. Each step now has its own lane. Both tests that were expected to fail now pass, K23's over 180 trials.

## Figures

All have 80 ms round trips. The real runs had 60 servers, 7 files, a raid about every 20 s, and a load of 60 to 100 on 32 cores from other work. Each was run once.

| Seconds | Mark | Simulator, no raids | Real processes |
|---|---|---|---|
| 1 MiB in the first two minutes: median / p99 | 2 / 4 | 1.6 | **2.44 / 4.9** (364 fetches). A debug build gave 2.34 / 4.0 (120) |
| At any time in ten minutes: median | 5 | 3.7 | 4.36 (599, debug build) |
| From the launch: median | 5 | 4.2 (one) | **5.27** (69), with a worst of 9.8 |
| Titles of ten feeds, from the launch: worst | 5 | 0.4 | 0.41 (15) |
| 50 KB on `pocket`, at any time: median | 5 | 3.8 | **5.90** (480) |
| Ten minutes' MB, before headers; on `pocket` | 275; 15 | 245; 13.4 | 245; **16.3** |

A unit test holds the cost of a visit with no faults within the marks with IPv6 headers and acknowledgements. The simulator's figures are from before that test shortened three steps.

**`pocket` missed both of its marks in raids ([B610](bugs/b610-b702-a-visits-clock-and-budget.md)).** Each new link opens afresh, which adds 0.5 MB to its visit for every change of guard, and the ration does not count that.
That probably explains most of its 16.3 MB. We did not trace it, nor its wait. A link that takes over could do without the room for headlines.

**`reader` misses two.** A megabyte needs 1.2 s at the top rate, and a launch 0.9 s for link and leg and 2 s for lead and beat. We did not find out how much of the other 0.8 s is the raids, the loaded machine, or TCP on links that were just dialled.
Dialling the visit beside the first steady link, and not after it, should save 0.3 s. That was built and not measured by itself.

With lanes 72% full and a third of 27 servers gone, half of them silently, 8 of 72 readers stepped down. The longest time without a circuit was 23 s, and none was told "busy". That is the simulator; real processes were not run.

`scripts/observer` on the first step, with six runs of 500 s: 0.47 on the client's link, 0.51 to the middle and 0.52 to the courier (0.54 blurred), each ± 0.04. The planted delay scored 1.00. The faint control was not run, and the machine's load may hide a faint sign.

## What failed

- **`pocket`'s visit had no tails at all.** At a tick of 100 ms its cells were shorter than a handshake's reply, which the middle cut without a word. Its tick is 160 ms, and a test covers every lane.
- **Tails of 4 s were too short for it.** 50 KB took 5.1 s during the visit, and 4.0 s with tails of 8 to 12 s. Their first beat therefore narrows that crowd more, which no game has scored.
- **One guard could push a reader down to `pocket`,** when 30 s of refusals were enough. At 60 s, a reader with no other guard went 69 s without service. So one guard's word counts at once only if there is no other to try.
- **Twins ran different legs,** since the choice looked at a courier that a visit's path does not have. The guard could see that.
- **A spent ration hung every start until midnight (B703).** Real processes met it at the 65th short visit of a day. A visit that was made and at once dropped waited for its own lock.
- **The warning of a request at launch needed a running visit (B700),** so those with only 16 middles never saw it. Their risk is inferred from the game's control, which scores 45%. `client status` also hid a visit that was only cover (B701).

## What is left

- A reader that has stepped down tries its lane every 5 to 10 minutes, and each try interrupts it.
- A visit that is pushed below its last step is over, and does not return when there is room. A middle with room for one leg leaves it at half its rate.
- Steady circuits join a fetch only on the last step. In a rush, `trot` would gain a third from them.
- A feed and a pasted key can share a tail, and all share a middle.
- K14 should not arise in a visit, whose couriers change every few seconds. It stays open for steady clients. K7, K27, K38, B159, B451, B452 and B462 are as they were.
