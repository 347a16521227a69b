# B2361: the fix for B1882 slowed `pocket` under raids

**Found by** a model tester of that fix, on real processes.

**How it showed.** With the guard killed every 40 s, the median for 50 KB rose from 3.9 to 11.7 s, in one run each.

**Cause.** The visit pauses to pay for each change of guard, where it used to end early, which broke P6. A new link cost about 600 kB, most of it room for headlines that the client had already.

**Fix.** A later link on `stroll` asks for a brief opening, with room only for handshakes, for 4 s in place of 12. That is about 110 kB.
The guard must grant it in so many words. A client that only assumed it would count a 0.6 guard's larger batches as time gone by, and close sound legs.

| 50 KB, with the guard killed every 40 s | Before | Now |
|---|---|---|
| Median of 18 in the simulator, four seeds | 10.6 to 12.7 s | 4.2 to 4.7 s |
| The fetch at each kill on 30 real servers, one run | 5.5, 20, 22, 24, 23 s | 6.3, 6.2, 6.1, 6.3, 6.3 s |
| The same with servers on 0.6 | | 5.8, 20, 30, 29, 22 s |

The real runs had no added delay, and their medians were all about 4 s.

**Cost.** Two bits of the protocol. A guard on 0.6 takes the bit for a great age, so when it lacks room that visit gives way first. From the fourth change on, the simulator shows short pauses again.

**Tests.** `visits::timetable::b2361_…`. `b1882_…` again looks one mark after the last kill, as it first did. Both fail without the fix.
The simulator's check of P6 holds a link that replaces another to the opening that it asked for.
