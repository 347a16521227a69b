# Where a reader's time goes, among 3,000 servers

**The question for many machines.** Every wait so far was measured among 60 servers, where each courier has every holder warm and each pair of relays already has a link.
With [3,000 on one machine](three-thousand-servers.md) its 32 cores were full, so those waits meant nothing. What does a default visitor wait among 3,000 servers that each have processor time to spare, and which part of it is ours?

The smallest set that answers it has 60 machines of three cores, with 50 servers each. More servers on a machine would share one tunnel's thread, and more of a leg's hops would skip the delay.

**A second question.** That run's launches took 16 s, where 60 servers take 6, and so does the simulator with 750. Is that TCP on new links, or something of the machines' tunnels? One machine was too busy to carry 450 servers behind a delay.
Nine machines with 80 servers each leave links as cold, with no raids.

## A first run that measured its own tunnels

The machines' packets held up to 60,000 bytes, as in [the rush](a-rush-at-full-density.md). On 0.7, 1 MiB from the launch took 16.3 s at the median and 30 at p99, whether or not a raid was on. The median launch went through three middles and seven couriers.

**Our wrong guess** was that some fixed wait is shorter than a cold path. `ss` showed the cause instead. A new connection's receive window stayed at two of those large segments, so a middle was held back for 39% of its time, and carried about 90% of the lane.
The rush had not met this, since its thirty servers kept their connections.

| 0.7 among 720 servers, no raids | Launches | 1 MiB from the launch: median, worst |
|---|--:|---|
| Segments of up to 60,000 bytes | 16 | 6.5, 23.6 s |
| Segments of 1,448 bytes | 24 | 6.5, 8.1 s |

A third of those hops stayed on one machine, which may be why fewer launches were slow than among 3,000. So that run's figures are dropped, and the later ones have packets of 1,500 bytes. Two things in it were real:

- A link that carries nine tenths of its lane makes a client give up one leg after another.
- Each new tail is a new TCP connection in slow start, which the simulator lacks. Fetches of 200 KB that met three or more couriers mostly took 2 to 3.9 s, and the others 1.4 to 1.7.
