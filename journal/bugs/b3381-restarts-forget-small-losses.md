# B3381: restarts forgot small losses of keepers

**Found by** reading. Givers run a round ahead once 4% of the ring is lost, and added that up in memory. So a raider who took 3.9% each week, as volunteers restart, was never answered. A giver that was down during a loss missed it too.

**Fix.** After a start, a giver asks seven others how far ahead they are. If it is then not ahead, it counts the holders that are listed and absent, which they stay for about as long as a copy lasts. Nothing new is stored.

**Test.** In `raids::restarts::small_losses_add_up_across_restarts`, two waves of 2.5% brought no fresh copy before, and now one for each block.

**Left.** One loss of under 4% still waits for the timetable, where 0.7 mended it in hours. A column is then up to 1.5 times likelier to die, so on that count a raider is better off than on 0.7 in a fleet with room. `scripts/raid_odds.py` shows what that does to files, for 100 KB / 100 MB / 4 GB and 150 spies:

| Fill, and then 4% lost | Hidden |
|---|---|
| 45% or 50% | 0 / 0 / 0 |
| 55% | 0 / 0 / 0.3%, where 0.7 always lost an old file of a full fleet |

Restarts still forget small numbers of wiped disks, and small losses while givers are already ahead.

A lower threshold would let one lost server have every block given while its holders are tapped (B683). Keeping copies for four rounds, where there is room, would beat 0.7 up to a loss of 12%: a column dies with 0.34% against 0.93% (calculated). It was not built.
