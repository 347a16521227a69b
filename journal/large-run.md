# The large run

The figures and the method are in [the measurements of 0.3](measurements-0.3.md#runs-across-machines). There were two runs.

| | First | Second |
|---|---|---|
| Code | `6355836`, with a backoff for failed links that was [dropped](crowds.md) | `773de83`, with the wider window below |
| Clients, servers | 201,000 on 300 | 252,000 on 329 |
| A guard's machine | 2 cores: 1.3 busy, and 0.26 stolen by its host | 3 cores: 1.7 busy, and 0.02 stolen |
| A holders' machine | 3 cores for five | 4 cores for four |
| Failed fetches, refusals, lost blocks | None | None |
| The new file on `reader`, p99 before / through / after the raid | 4.5 / 17 / 13 s | 1.05 / 2.4 / 1.9 s |
| On `pocket` | 6.2 / 29 / 14 s; worst 199 | 3.1 / 4.6 / 3.8 s; worst 194 |
| Couriers' hedged reads | 636,000 | 48,000 |
| Publish 1 GB, three at once | 516, 607, 656 s | 335, 344, 359 s |

We put the first run's tail down to its machines: the guards used 0.25 cores, and the tunnel nearly all the rest. The code changed too, so that is not proved.
Both runs had a `pocket` fetch that lost over three minutes in the raid. [The cause](interruptions.md) was found later.

The delay and loss runs used the second run's program. An earlier one, on `f4c74aa` with that backoff, gave a p99 of 2.08 s and a worst of 5.5. Our side of
the comparison with Tor and Tahoe-LAFS was measured on that too, and once on `f144795`.

## What a client costs

A thousand in one process take 0.35 to 0.39 cores, 250 to 560 MB and 9,000 descriptors, since each link has a socket and two timers. The profile is flat.
They share one roster, because [checking it a thousand times](thousand-servers.md) would stall them all. Drawing their paths again still takes a second.

**Wrong guess.** We sized the first rehearsal by CPU, with 16,000 clients on a guard's machine. The tunnel has one thread, and passed 40,000 packets a
second each way of the 64,000 needed. What followed showed [a real fault](crowds.md).

## A wider window for publishing

With 80 ms round trips, nine pairs of randomizers on their way fill under half of `newsroom`. The second run had 24, with 44 stacks in the making in place
of 28, and a client's memory peaked at 104 MB. But with that change, the simulator's test of 36 publishes that compete for the last room refused a file
of 4 stacks while 7 were left. Keeping the narrow window where room is short left 5. So the race for the last room had to be fixed first.

The same test then failed on main without the wider window. A trace of every promise showed 48 stripes granted where 44 fitted. A courier had counted the
room before some publishes sealed, and reached the keeper after they had given their promises back. We had first suspected the margin for uneven disks. A saved
publish now keeps its promise for a second more (47bc068). Of 30 further seeds, 29 saved 91 to 98% of the room, and one 87% with no refused file that fitted.
The wider window landed after that, in 8d84ae1.
