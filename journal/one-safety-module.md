# One module for what a tenth can destroy

## The problem

Five files each estimated it, with their own tenth: of the admitted or of the present servers, rounded up or down. B3011 had to be fixed in three of them.

## What was done

`net/src/safety` has one `FleetSize`, one rule for a destroyed stripe, and every threshold. The estimates stay four, since they start from different facts: the roster, full holders, one stripe, and holders' reports. One formula for all would change the ring's bound, and move blocks. `the_bounds_are_those_of_version_0_7` pins 264 seeded fleets, with a digest that was taken before the move.

## Against brute force

Each test tries every tenth of fleets of 21 to 59 servers.

| Estimate | It says | The truth |
|---|---|---|
| The bound | At most 2.5% of blocks on one tenth | At most 4.1% in over 50 fleets, of which 8 were over 2.5%. A small holder has 128 points, and the rest is their luck and that of 4,000 blocks |
| A gathered stripe | Exact up to 12 holders, and a guess beyond | Right on all 600, of which 337 were gathered |
| Holders' reports | Safe or not | When safe, at most 0.43%. It is cautious: it also fails at 0.4%, if 16 of 20 holders have everything left to move |
| How much of the ring may be full | At most 6.4% of new blocks | Up to 13.8%: [B3120](bugs/b3120-last-writes-gather.md) |

The wrong guess was that all four would hold.
