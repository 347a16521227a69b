# B3550, B3551: on some narrow lines a visitor leaves a sound guard (open)

VIS5 says that a visitor dials other guards only while its own fails. Two lines broke that in a new test of [B3022](b3022-a-slow-guard-holds-visitors.md), and were first left out of it. They are back, as expected failures in `visits::slow_guards`.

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

**To try.** Begin the verdict's spans only once the visit has reached its lowest step, or ended.

## B3551: just too slow for a step

`trot` needs 102.4 KB/s, and half of a line of 197 or 200 is 96 or 98% of that. A visit steps down only under 85%, so it stays.

The trace of seed 2 at 200 shows a visit on `trot` from 2.5 s on. From 18 s it gives up its running legs every 1.5 s, until the spares are gone. New legs then have no answer for 3 s, which it takes for a lack of ushers, and it makes a detour. Behind the next guard it gives up legs in the same way.
We infer that the growing queue makes sound legs look late. The queue itself was not measured.

**To try.** Step down when a link has fallen behind by some time in all, however slowly. Other steps probably have such a band too.
