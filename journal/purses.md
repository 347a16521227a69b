# A plan and a port: three purses

## The problem

A monthly plan became one constant rate. On 20 TB that is 2.9 MB/s, so a holder could repair only 11 GB of blocks in time, while its port of 1 Gbit/s stood idle. A guard could take 17 visitors at once.

Bursts need savings that outlast a restart. But no 31 days may pass the plan (MON1), no link's rate may follow reads (R7), and a disk may not show them (R14).

## Options

| Option | Why not |
|---|---|
| One pot, charged for what is sent | Reads would move links' rates, and show on the disk. On paper only |
| Repair pays for each block that it sends | Decodes and surveys go through the same throttle and are not blocks. A decode alone would take hours at the steady rate. A rogue could also pull the purse empty. On paper only |
| Repair pays while it is busy | Readers who slow it would raise its bill, and so move the links' overflow. On paper only |
| Fixed thresholds pick a newcomer's timetable | A new server would only walk for days. On paper only |
| **Repair and links pay for the rate that they book, and calls for what they send** | Chosen |

## How it works

`S` is the steady rate, which the roster lists. Sizes are fixed shares of the plan, not of the disk, so a resize changes no rate. One level serves both directions.

| Purse | Earns | Holds | Pays for |
|---|---|---|---|
| Repair | `S` / 8 | 60 hours of `S` | One and a half times the need that the roster's losses give, for 25 minutes |
| Links | 70% of `S` (guards 90%), and repair's overflow | 60 hours of `S` | What links have booked |
| Calls | 27.5% of `S`, what repair has paid, and links' overflow | An hour of `S`, in memory | What calls send |

- **The plan.** Incomes and the two saved purses add up to it, so `S` is 22% below the old rate. `Quota` still counts every packet. It earns all the income, and each second the purses take from it what they keep, and give back what they let out. So they cannot create a byte.
- **The disk** has each level in 64ths, rounded down. Only what lies above that is spent. It is lowered 20 s of the port ahead, and raised only by the hourly write. With sixteenths, a kill would cost repair up to 30 hours' income.
- **Links** may book their income and their level ÷ 630 s. So the ceiling falls smoothly, and the steps down that a guard already makes on marks do the rest. Faster steps and fast lanes use only the top quarter. The rest lets a rush walk.
- **A guard pays what its links cost the narrowest house.** Otherwise its purse would stay full while the middles' ran dry, and it would lend what they refuse.

## Measured

In the simulator: 21 servers, 2 of 14 holders lost, disks and ports as 400 GB to 1 Gbit/s, and times a fifteenth, so P4 is 120 s. Healing was looked at every 10 s. One run each, on seed 1.

| | Port ÷ `S` | Healed in | Blocks sent by each, of about 285 |
|---|---|---|---|
| No plan, the same port | | 90 s | About 320 |
| No savings | 14 | Over 1,000 of 3,401 short at 120 s | |
| A week's savings | 8 / 14 / 25 / 55 | 90 / 130 / 120 / 160 s | 390 / 540 / 370 / 440 |
| And the burst is promised from its first second | 8 / 14 / 25 / 55 | 100 / **90** / 120 / 170 s | 325 / 315 / 440 / 440 |

Seeds 11 to 13 then took 90, 100 and 90 s at 14. Before that last change, a holder turned offers down while its rate rose, and they went to fallbacks and were moved again.

**The real ratio is 55, and there the small model misses.** Its `S` is then 5 KB/s, a 23rd of the least that a server may have. Repair began 20 to 50 s late. The likely cause is that handshakes, probes and the roster do not shrink with the blocks, but that was not traced. [It has been since](bugs/b3460-repair-on-a-real-plan.md), and now takes 95 s.

**A wrong guess:** that the miss came from debts booked at the steady rate. Paying them off at the burst's rate gave 190 s for 160. It is in 4fd1ca8b, and 5f0bccf9 removes it.

**A rush.** Four guards of the smallest plan, with half-full purses, took 60 visitors in a minute. All walked and had their file, at over ten times `S`.

**At the firewall,** with `scripts/bill.py`: 12 real servers for two minutes, two of them killed every 15 s. One run each, of a debug build on a busy machine. No link was ended by the limit, and every fetch was exact.

| | Sent, of the plan's share for that time | Received |
|---|---|---|
| `--port`: 4 TB, no savings at the start, 20 readers | 30 to 57% | 19 to 50% |
| `--burst`: 2 TB, some savings, 4 readers, a middle lost for good | 5 to 122% | 5 to 133% |

In the second, all blocks had three copies again. Its bound is loose, since one 64th is 20 times that share. Five publishes found no room on its disks of 256 MiB, so the script now gives 384.

## What it does not buy

A whole visit costs a guard about 430 MB, since guards are ushers too. So 20 TB carry 17 an hour, or 22 with no savings, and 1,000 such guards 17,000. The target's 50,000 would need about 60 TB each. That is calculated, and no month was simulated.

## Left

- A kill costs links up to a 64th and 22 s of the port. A server that is killed every few hours saves nothing.
- Anyone can empty the links' purse with steady lanes or walks. The steady rate remains.
- Repair books its 25 minutes even if it ends sooner, and has only its steady rate after them. Moves after growth do not burst.
- A holder that restarts while dead servers are still listed, and then has any block to move, books a burst for them again.
- Guards assume that other houses' savings are like their own. In a fleet of very unequal plans, small relays refuse first.
- [A month of volunteers](a-month-of-volunteers.md) has since been simulated.
