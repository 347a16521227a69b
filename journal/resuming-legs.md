# A visit's spare legs outlive its guard

**Problem.** Half of the slowest fetches in raids had lost their guard. The visit then began again behind the next one, with three handshakes in a row: usher, middle and standby.

**Decision.** The legs that were spare go on at their ushers, through the new guard, and take over on the standbys that they already have. Legs that were running end. The [protocol](../docs/reference/protocol.md#the-usher) has the rules.

## The floor

At round trips of 80 ms, in seconds:

| Step | Frozen | Killed |
|---|--:|--:|
| Noticing. A lost packet can be 0.36 s late | 0.41 | 0.04 |
| TCP, TLS and the next guard's word | 0.24 | 0.24 |
| That guard dials the usher | 0.16 | 0.16 |
| Added to a fetch that is asked for as the guard fails | 0.81 | 0.44 |

A fetch that was under way also asks again for what it lacks. Less would need a link to a second guard before the failure (B801).

## What was tried

The simulator has 60 servers, and a visitor 14 to 18 s into its visit. Its guard fails, and it asks for 200 KB at the time given. Figures are medians of eight worlds, in seconds. With no fault the wait was 1.1.

| Frozen guard, asked at | -0.8 | -0.4 | 0 | 0.5 | 1 | 1.5 | 2.5 | 4 | 8 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| New legs, as in 0.7 | 4.87 | 4.42 | 3.98 | 3.54 | 3.01 | 2.54 | 1.58 | 1.10 | 1.09 |
| All legs resume, and every cell is sent again (`6402ce3e`) | **2.50** | **2.44** | 5.02 | 5.88 | 3.94 | 4.93 | 3.43 | 2.11 | 1.33 |
| Only spares resume (`1c2e691d`) | 3.46 | 3.07 | **2.62** | **2.16** | **1.57** | **1.29** | **1.28** | **1.06** | **1.07** |

| Killed guard | -0.8 | -0.4 | 0 | 0.5 | 1 | 1.5 | 2.5 | 4 | 8 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| New legs | 4.30 | 3.97 | 3.56 | 3.06 | 2.54 | 1.98 | 1.12 | 1.07 | 1.09 |
| All legs | **1.99** | **1.97** | 2.94 | 2.56 | 2.04 | 1.90 | 1.60 | 1.49 | 1.34 |
| Only spares | 2.95 | 2.62 | **2.23** | **1.71** | **1.27** | **1.27** | 1.19 | **1.07** | 1.10 |

**Our guess was wrong: the running legs are the ones not to resume.** A courier never waits for a client, so its cells pile up during the outage, and nearly all are padding. Nobody on the way can tell which, and the lane has only 2% to spare.
So the outage is played out a second time before a new errand's answer comes. Tails then lasted 4 s, and the order for the next probably missed its beat too. We did not trace that, or try this design with longer tails.

Dropping those cells at the middle would leave the design that won, with more parts. The client could say whether it wants them, but that would tell its middle that it was busy.
Keeping cells also cost each usher 2 s of its rate in memory, and a copy of each. A spare leg needs four notes at most.

## Noticing and dialling

What a fetch pays that is asked for as the guard fails, in seconds. Other changes landed between the rows, so each gain is from its own pair of runs.

| Change | Frozen | Killed | How it was had |
|---|--:|--:|---|
| 0.7 | 2.88 | 2.46 | The tables above |
| Spares resume | -1.36 | -1.33 | The same |
| They run before the usher has answered | About -0.1 | About -0.2 | Beside the removal of the usher's cushion, so not by itself |
| The visit connects beside the steady link's dial (`early.rs`) | -0.17 | 0 at first | With and without. A later dial took the connection's place, until only the likeliest guard got one |
| It follows the steady link at once, and not on a look every 40 ms | -0.02 | -0.02 | Calculated |
| **Now,** on `jog`, where a lone spare no longer takes over | **0.99** | **0.50** | Eight worlds, whose worst were 1.02 and 0.51 |

What is left above the floor is the moment that the old guard gets to catch up, and a round trip for the visit's own grant.
We did not shorten the noticing. Each false alarm shows a visitor to two more guards (B843).

**A first guard that never answers** was all of the slowest 1% of launches, since a visitor's first dial had 7.5 s to itself (B1113). That time was for five round trips through a bridge. A direct dial now has 3 s for the two of TCP and TLS, and then the rest.
Such a launch fetches its megabyte in a median of 8.2 s, and the p99 of 1,200 launches went from 12.9 to 8.7 s, of which other changes gave about 0.4. The price is that a direct line with round trips of 1.5 to 2.5 s now dials other guards.
Knowing when TCP alone has connected would find a frozen program in about half of that time. It was not built.

## What it shows

`privacy::collusion::moves` freezes eight visitors' guards. In each, three ushers and three middles had a leg, where new legs would have made that about six. The new guard saw no middle's id or signature, and the old one no leg's name.
The ushers learn a second guard. A courier still sees a standby begin off the beat as the new guard gets its client (B111), and no game scores that pair, before or now.

## Choices

| Question | Built | Why |
|---|---|---|
| How does the usher know the client? | A name and keys from their handshake. Each request has a number that must rise | The old guard never sees the name. One that holds a request back cannot use it after the next |
| Does a spare wait for the usher's answer? | No. Its `Run` and its cells follow the request | That saves a round trip between client and usher. A frozen usher is then found 0.5 s later, by calculation |
| What keeps the leg when a guard that still works sees its client hang up? | It tells the usher so, which keeps spares for 5 s | The first design kept the old connection open, since running legs are too dear to keep for every client that quits |
| Which paths follow? | Those drawn for the first guard | With both guards' paths, a spying guard would have six middles to steer to, and not three |
| A leg whose usher, middle or courier shares the new guard's operator or zone | Is dropped | It would never have been built there. With only three zones that is most legs, and a change of guard costs what it did |
