# B825: a start just after half of the middles are lost took a minute

**Found by** [a reproduction of B365](b820-hints-and-bills.md), on an overloaded machine. It kept no reason.

**Run again.** We killed two of four middles, and started eight clients in turn: visitors and steady ones, on a debug build, at a load of about 115 on 19 cores. Each had its file in 3 to 4 s on `reader`, and 8 to 13 s on `pocket`.

**A possible cause** is [B1880](b1880-a-crawling-guard-is-kept.md): a client that started on a starved guard stayed there, and its fetch could fail.

**On real processes,** with two of four middles killed or frozen, 48 of 48 new clients had their file within 15 s of the launch.

**Starved on purpose,** in the simulator, every server ran for 120 ms at a time. Starvation is enough to give the symptom.

| Stalls between | `reader` | `pocket` |
|---|---|---|
| None | 2.9 s | 4.1 s |
| 0.28 s | 11.6 s | 6.4 s |
| 2 s | 55 s | 42 s |
| 12 s | Refused at 60 s: no guard answers | The same |

## The test had passed by luck

With stalls of 2 s, `reader` takes over the test's 63 s on 9 of 12 fresh seeds on 0.7, and on 8 of 12 after the carrier got one owner. That change moved the test's own seed among those: 67.9 s.

**Traced.** The client is online after 11 s, and the first answer comes 21 s later. It sends at its full rate to a guard that runs for 6% of the time, so its cells queue there. Tails last about as long as that queue, and what a tail's end cuts off takes another 19 s.
The fetch makes progress throughout, so it is not refused. After the client leaves that guard, at 66 s, an answer takes 4 s.

**What failed.** We guessed that a visit which keeps breaking off takes the reads back. Leaving those on the steady circuits changed none of 16 seeds, and was not kept.

Nor did [leaving a slow guard sooner](b3022-a-slow-guard-holds-visitors.md) help, since the next is as starved: 13 of 16 seeds still took 60 s or more.

## The fix

A leg's window has 3 s of cells until its first round trip is timed, and a full one still lets a quarter of the rate through. That is several times what such a guard passes on.
Now each of the guard's batches earns one cell for each leg, and a link may be only a second ahead (`link/lead.rs`). Beyond that it sends padding, so its line looks the same.

| Cells may be ahead by | 16 seeds, s |
|---|---|
| Any time | 45 to 70, and three fail |
| **1 s** | 21 to 30 |
| 0.5 s | 21 to 30 |

**Not shown.** The first report kept no reason, so this is the one cause that we could find. It was not run on starved real processes.

**Tests.** `visits::starved::b825_…`. That case is back among the other seven, and also runs on eight seeds.
