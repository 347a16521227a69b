# A visit counts time asleep, and the bytes of dropped connections (B610, B702)

## B702: off the marks after a sleep

**Cause.** The timetable counted from an `Instant`, which stops while a machine sleeps. After a short sleep, every later step fell at a time that no other client shared. It was found by reading.

**Fix.** The visit's age includes the platform's time asleep, and is read four times a second. The simulator can now wake one machine from a sleep that its timers missed.

We did not take the mark again from each new link's guard. A link can survive a sleep of a few seconds, and a guard could then move the timetable at will.

## B610: dropped connections were free

**Cause.** The ration counted time. Each new link opens at a higher rate: 2.5 MB on `sprint`, 0.6 MB on `stroll`, and 0.3 to 0.4 MB for `pocket`'s steady links.

**Fix.** A visit counts what its own links and all openings cost, from their beats. It ends on the last mark that 248 MB covers, or 11.5 MB on `pocket`. The day's ration is charged the same count.
Steady links must reconnect after the visit too, so it keeps back what they would take at the rate so far.

| Ten minutes on `pocket`, with headers, in the simulator | MB |
|---|---|
| A drop every 30 s, before | 28 |
| Keeping back the rate so far | 15.8 |
| A quarter more, since later drops often dial a fourth guard | 14.8 |
| The same, with a drop every 100 s | 13.6 |

With ushers the random stream moved, and the third row passed the limit by 522 bytes. The trend is now judged sooner.

**Cost.** With a drop every 30 s, `pocket`'s visit lasts under two minutes.

**Not built.** A second link could open without room for headlines. That saves two thirds of its opening, but bounds nothing.

**What is left.** Drops that begin only late in the visit, or after it, are not foreseen. Each costs what it costs a steady client.
