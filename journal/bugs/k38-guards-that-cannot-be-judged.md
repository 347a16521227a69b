# K15 and K38: what a client cannot know about its guards (open)

Both come from earlier runs ([leaving-guards](../leaving-guards.md)). Each asks the client to act differently in two cases that look the same to it. The tests are in `guard_changes`.

**K38: all eight guards are down, and the client stays offline (P3).** That looks the same as a watcher who blocks those eight to steer the client to its own guard (R9).

| Option | Why not |
|---|---|
| Go on down the ranking | A blocker then reaches its own guard for certain |
| A longer list | A tenth of 3,000 servers can still be all of it. With 16, the lists that hold one of a spying tenth go from 57% to 81% |
| Ask other guards only for the roster, and move once the stewards call ours silent | It shows the address to servers that are not its guards (R8), takes a grace period where P3 has 60 s, and lets whoever can flood eight guards force a new draw |

So P3 and R9 cannot both hold here, and R9 wins. If a random tenth of the servers fail, it befalls one client in 100 million. If all of them are guards, one in 15,000.

**Guards that have been revoked are another case,** and the likelier one: with 5% leaving each month, 0.2% of clients have lost all eight after a year away, by calculation. A blocker cannot forge a revocation.
So a client whose guards all fail asks the next eight for the roster alone (`control/scouting.rs`), and the usual rule then replaces those that are revoked. The tests are in `long_absence`.

It asks only if its roster is a day old. Otherwise any outage of its own line could end with a dial to a ninth guard. So one that is running when all eight are revoked at once waits for up to a day, and one whose clock is far behind never asks.

**K15: five of six paths fail, and the client leaves a sound guard (R7).** A guard that drops those circuits looks the same, and must be left (R9).
Middles could sign their reports of dead couriers, which would tell the two apart for couriers, but not for middles. And a client that stayed would have one circuit, and so half its lane, which breaks P3 for a file that needs over 30 s.

K7 looked like a third such case, and mostly [was not](k07-packet-lost-twice.md).
