# B5462: a read with two blocks behind "busy" holders failed at every courier

**Found by** `raider::b680_holders_that_say_busy_…` on 8eb0504a, where a raided file of 2 MB never came. Four seeds of the next commit passed.

**Cause.** A courier rebuilt one block at a time for which a holder had said "busy", and refused any other at once. A read needs the three blocks of its stack together.
In the trace, the file's last stack had two such blocks, one of them from a randomizer that another raid had hit. The first took the courier's one turn, so the second was refused. That happened at fourteen couriers in 35 s.
The refusal also came before the fallbacks were asked, so the copies that other couriers had sheltered there were never found.

**0.8 has it too:** these lines were unchanged. So the first guess, that B5381's fix had only shifted the draws, was right.

**Fix** (`courier/read.rs`). The blocks of one read share the turn. Unless blocks really come late, a read asks the fallbacks first, and then waits in line for the turn. A read that runs out of time there is still seen through.

| Three seeds, with all nine holders of a small file's first column saying "busy" | The fetch |
|---|---|
| Before | 21.5, 7.1 and 7.2 s |
| A shared turn | 4.3, 4.1 and 4.7 s |
| And the fallbacks and the line, which matter when several reads meet | The same |

**Cost.** A courier can rebuild three such blocks at once, not one. The tests of overload pass as before.

**Test.** `raids::raider::b5462_…`.
