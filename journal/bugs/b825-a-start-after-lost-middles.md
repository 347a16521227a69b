# B825: a start just after half of the middles are lost took a minute (not seen again)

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

**Test.** `visits::starved::b825_…`, which passes with no change to the product.
