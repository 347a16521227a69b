# B825: a start just after half of the middles are lost took a minute (open)

**Found by** [a reproduction of B365](b820-hints-and-bills.md), on an overloaded machine. It kept no reason.

**Run again.** We killed two of four middles, and started eight clients in turn: visitors and steady ones, on a debug build, at a load of about 115 on 19 cores. Each had its file in 3 to 4 s on `reader`, and 8 to 13 s on `pocket`.

**A possible cause** is [B1880](b1880-a-crawling-guard-is-kept.md): a client that started on a starved guard stayed there, and its fetch could fail. That is not proved, so the bug stays listed.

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

**To try.** Leave a slow guard as soon as a dead one (B3022).

**Tests.** That one case is now the expected failure `known_bug_b825_…`, with the same limit. The other seven stay in `visits::starved::b825_…`.
