# The `pocket` lane: a 625 ms tick, and warm links that rest

**Problem.** 4 KiB/s is 10.6 GB a month, so 13 GB leaves about 900 B/s for the uplink, framing and warm links. On `reader` the uplink
alone is 3,400 B/s, and the two warm links were as much again.

**The tick.** Every upward cell must hold a whole read request, so a batch going up is 341 bytes at any tick. These are calculated, and only
the last was built.

| Tick | A month, both ways |
|---|---|
| 400 ms | 14.0 GB |
| 500 ms | 13.4 GB |
| **625 ms** | 12.9 GB |

We took the one that meets the bill, since someone who waits four minutes for a megabyte does not feel half a second. The price is the tail:
a fetch waits 0.6 s with no fault at all, and the aim of 1.5 s for the p99 in raids is missed.

**What a long tick broke**, and what `reader` gained from each fix:

- Silence was counted in whole ticks. A batch now has a due time, and a timer rings when it is late.
- A client left a guard only after hearing a warm one, so warm links had to beat quickly. Now it pings them, and they can rest.
- A resting link needs minutes for a handshake. So every link opens with a burst that builds all six circuits. The first version was a gentle
  12 s. It made a new client's first seconds look unlike the rest, so the burst is now over before `client start` returns.
- Circuits were judged on the client's tick, so a replacement's first cell left empty. They are now judged when the guard's batch arrives.
  In the simulator that took `pocket`'s p99 from 3.6 to 2.4 s.
- A courier was thought to hold back a read that was still arriving, once it had taken longer than the patience. A block takes 16 s here.

**Wrong guess.** With a floor of 200 ms for patience everywhere, a reader with 80 ms hops and 0.5% loss changed guard 11.7 times an hour, not
0.56: one lost packet is that late. The floor now follows the circuits' round trip, and the rate is 0.56 again.
