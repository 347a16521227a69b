# What links cost a monthly plan

## The problem

A server's books had what its circuits send. Its bill has both directions, with headers, and links that carry nothing. On `pocket` the two differed by a factor of three, and servers went deaf ([B5022](bugs/b5022-plans-billed-for-padding.md)).

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| No spare circuits towards any server with a plan | The roster does not say who has one. Most `pocket` cells would wait up to 625 ms at a hop, even on an empty network |
| Work out the neighbour's rate from our own count of circuits | Tails overlap on each beat, so a middle would book half as much again, and shed for nothing. It misses a neighbour that sends more than it should |
| Shed by the debt in the count of packets | Calls cause debts too, so links would follow reads (R7) |
| Shed by the system's count of links' packets | It includes packets that a busy port has lost, which follow reads faintly |
| **Count each link's batches both ways, add headers by a formula, and let the receiver decline padding** | Chosen |

## How it works

- **Padding.** Both ends of a `pocket` link book 14 KB/s for its spare circuits. An end on a plan that has no room for that says so in a `Mode` frame, and both stop. Servers with no plan never send it, and 0.8 ignores it.
- **Overhead** is what links moved on the busier way, less what was granted, averaged over 10 s. Grants get the rest of the lanes' share, and the purses pay for it.
- **Shedding** begins 3% above the share: loans, then visits' spare circuits, then fast lanes, readers and `pocket`.
- **The count of packets** is the last resort, as before. Calls no longer wait for links' debts: small and large ones each keep a 24th of the rate. Together that is under the 8.9% that a guard's links leave.

**A wrong guess:** that taking back loans ends what visits cost. Their spare legs have no loan, and keep links open. In the first test of a neighbour that sends too much, the excess came on those links, and nothing gave way.

## Measured

Real processes, one run each, by the firewall's count:

| | 0.8 | Now |
|---|---|---|
| Four middles on 1 TB, 56 `pocket` readers: KB/s received, of the 183 earned | 190 to 340 | 98 to 115 |
| Failed fetches | 9 of 570 | 0 of 925 |
| Four guards on 1.2 TB and a narrow port, 16 readers: dropped by the stewards | Some, in each run | None |
| Followers who had a post in time | 0 or 1 of 8 | 8 of 8 |

In the simulator, eight servers of 1 TB were offered 260 `pocket` readers. Guards spent 72 to 78% of their income, middles 51 to 63% and couriers 62 to 65%, and none shed a client.

## Costs, and what is left

- Where padding is declined, a `pocket` cell can wait up to 625 ms at that hop.
- A server with many idle links admits fewer clients than before. Padding that fits is paid from the links' income, so a guard with few readers on many links saves less for a rush.
- Links burst only once their purse holds over two seconds of the port: about 20 minutes after a first start on 2 TB and 1 Gbit/s.
- A neighbour that still runs 0.8 pads regardless, and the server sheds clients to pay for it.
- A server does not single out the neighbour that sends too much.
- `fleet_month` sends no packet, so it lacks this overhead.
