# B3550, B3551: on some narrow lines a visitor left a sound guard

VIS5 says that a visitor dials other guards only while its own fails. Two lines broke that in a new test of [B3022](b3022-a-slow-guard-holds-visitors.md), and were first left out of it. They are back, in `visits::slow_guards`.

The simulated line has no limit on its queue, and gives each open connection an equal share. Neither bug was tried on a real line.

| Line, KB/s | Seeds on which it dialled others within 60 s | When, and how many |
|---|--:|---|
| 36, 40 | 6 of 6 each | Two guards, at 9 s |
| 45 | 0 of 6 | |
| 100, 150, 170, 180, 185, 194 | 0 of 4 each | |
| 190 | 1 of 4 | One, at 37 s |
| 197 | 3 of 4 | One, at 36 s |
| 200 | 1 of 18 | One, at 35 s |
| 203, 206, 210, 220, 250, 300, 400 | 0 of 4 each | |

## B3550: little to spare beyond the steady lane

The verdict on slow guards takes the client's own line for its guard. At 40 KB/s that is new with B3022's fix. At 36 it also happens without the verdict.

**Cause.** The steady link gets half of the line while the visit has a link, and falls behind by 3 s. What it is owed is queued among the visit's bytes, and so comes at that pace after the visit has hung up. The excuse lasted a fixed 2 s.

**Fix.** The controller counts the bytes that the visit has held up, and judges no guard until those have come. Each reading uses up at least half of its due, so a guard that then begins to crawl gains little. B3022's waits are 7.7 and 5.9 s.

## B3551: just too slow for a step

`trot` needs 102.4 KB/s, and half of a line of 197 or 200 is 96 or 98% of that. A visit steps down only under 85%, so it stays.

The trace of seed 2 at 200 shows a visit on `trot` from 2.5 s on. From 18 s it gives up its running legs every 1.5 s, until the spares are gone. New legs then have no answer for 3 s, which it takes for a lack of ushers, and it makes a detour. Behind the next guard it gives up legs in the same way.
We infer that the growing queue makes sound legs look late. The queue itself was not measured.

**Fix.** A link's opening asks for up to 45% more, and its readings had counted that as a surplus. Readings now have the bytes that were due. A visit also steps down once it lacks 2 s of them, if it has brought less than the step's steady rate since it began to fall behind.
A hundredth is forgiven, so that a guard's rare skipped ticks do not add up.

**Not taken.** Asking for 85% of the opening's rate would put a line of 200 kbit/s on `amble`, although it carries `stroll`.

## B3602: next to nothing to spare (open)

After both fixes, on three new seeds each:

| Line, KB/s | Seeds on which it dialled others |
|---|--:|
| 36, 37 | 3 each |
| 38 | 1 |
| 40, 42, 45, 80 to 110, 180 to 260, 520 to 580 | 0 of 57 |

The steady lane needs 34.5. At 36.5 the queue of 3 s takes a minute to drain. The steady legs bring fewer and fewer cells through it, and none from 20 s on, so we infer that the guard is left for a lack of circuits.

**To try.** Dial the steady link anew when a visit ends on such a line, which drops its queue.
