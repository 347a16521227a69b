# A crowd that arrives at once

**Problem.** In a rehearsal for the large run, 32,000 clients joined six guards whose machines could pass only 40,000 packets a second. We expected
some to be served. Instead the count online rose to 45% and fell to zero, and stayed low for as long as the clients ran. So we tried the same at a
load that fits. Eight guards of 12.5 Mbit/s shared a port capped at 100, with room for about 1,600 `pocket` readers, and all joined within 8 s. A real
network gets this after a fleet restarts, or when a country comes back online.

**Cause.** A new link *opens* with 13 KB/s for almost 4 s, against 20 B/s at rest. Guards budgeted their own side of that, but clients sent theirs
regardless. The port filled, links timed out, and each client then tried all eight of its guards, again and again.

| Option | 1,200 join: online | 2,000 join: online |
|---|---|---|
| As it was | About 680 after 60 s, and flapping | 118 after 60 s |
| Links that keep failing back off to a minute, and openings borrow unpromised bandwidth | 700 after 60 s; all by 54 s in a second run | None after 60 s |
| The guard tells a client to *stop* opening | All by 18 s | 334 after 60 s; 4 when the clients ran in four processes and so came faster |
| Both | | 43 after 66 s |
| **The client waits until the guard says to open** | All by 18 s | 1,571 after 48 s and rising. The other 429 are told that it is full |

Each cell is one run. The first row and the second row's first figures are from separate machines with 80 ms round trips. The rest are from two
network namespaces on a busy machine, with the same cap and no added delay.

**Why the last.** "Stop" travels through the queue that it is meant to empty, and arrives after the burst is over. "Go" is only sent when there is
room, so the load cannot outrun it. It costs a new link no round trip, since it follows the guard's first byte. It is the commit "Let the guard say when a link
may open". The others were never landed.

**Wrong guess.** We first blamed the redials, and slowed them. But a client that changes its active guard also opens two links again, with no dial.

**Left.** A guard budgets bytes and not packets. One whose machine runs out of packets first, as in the first rehearsal, must lower `bandwidth`.
