# A month of real volunteers

## The question

3,000 servers have ports of 100, 300 and 1,000 Mbit/s (30, 40, 30%), plans of 2 TB, 20 TB or none (30, 50, 20%), and disks of 0.1 to 2 TB. They carry 50,000 visits an hour, 10,500 steady clients, and each week 200,000 visitors in ten minutes. Is no plan passed and no file lost, do 95% of ordinary visitors get the whole timetable, and is nobody in the rush refused?

## Method

`cargo run --release -p shelf-admin --example fleet_month` moves in steps of 20 s, and sends no packet.

| Real code | Modelled |
|---|---|
| A plan's rates, the purses and their saved levels | Calls, which send all that their purse allows. Headers add a quarter, and as much is received as is sent. **The count of packets (`Quota`) is left out** |
| Every grant, loan, step down and eviction | Clients: draws by listed rate, with no zones or cap on an operator. Load is even over the day |
| The choice of houses, the roster and its neighbours | Churn. The roster stays, and a like server takes a leaver's seat after three days. One raid takes a random tenth |
| Placement of 500 stripes, and the bound on points | Repair. Each survivor sends its own share and passes none on. No block moves |

Volunteers heed `server init`, and offer no more disk than they can repair. Every figure is one run on seed 1. A whole month was run only at 100 and 200 servers, with the load in proportion, and houses that small are lumpy.

## Results

| | Whole timetable | Lost their visit in a rush | Fullest plan | Stripes lost | Slowest holder's repair |
|---|---|---|---|---|---|
| 31 days, 200 servers | 96.2% | 95% | 101.1% | 0 | 262 minutes |
| 31 days, 100 servers | 90.7% | 96% | 101.0% | 0 | 30 minutes |
| 3 hours, 3,000 servers, no rush | 97.5% | | | | |
| The same, with a raid after one | 95.1% | | | 0 | 41 minutes; 21 holders took over 30 |

**Plans.** The purses alone pass a plan by 1%. By calculation that is guards, whose incomes add up to too much ([B3740](bugs/b3740-a-guards-purses-earn-too-much.md)). A real server's count of packets stops it there.

**Repair.** The likely cause of the late holders is that lanes fill their ports, since a relay lends to whoever comes first. That was not traced. Real repair would pass their work on, so this neither shows nor refutes P4.

## Ordinary visits: the guards bind

A visit costs guards twice what it costs couriers, and `steward queue` gave the houses equal bandwidth. It now evens out the visits that they can carry, as `steward status` already advised. With 3,000 servers, for three hours:

| Houses are evened by | Guards | Booked: guards, middles, couriers | Whole timetable | Blocks, with P4 |
|---|---|---|---|---|
| Bandwidth | 1,019 | 65, 48, 47% | 94.7% | 164 TB |
| **Visits** | 1,318 | 52, 53, 56% | **97.5%** | 110 TB |

The price is a third of the room: there are fewer holders, and so a tighter bound on the large ones. While room is short, the queue still sends every disk to the holders. Untried: making guards of the unmetered servers with small disks, and holders of fast ports with plans, which may win both.

**A wrong guess:** that relays had to be chosen by their plans. They are already, since the listed rate is the plan's.

## The rush: missed

At 3,000 servers, everyone of 200,000 had a link. But 95% lost their visit before its end, 13% fell to `pocket`, and 31% could not have fetched 20 MB in their ten minutes. Of 50,000, 24% lost their visit, and of 25,000, 1.3%. All of those could fetch it. If 70% of the servers had no plan, 7% of the 200,000 would lose it.

By calculation, 200,000 walking visitors need 29 GB/s of the guards. Clients follow steady rates, so nine tenths go to the unmetered fifth, whose guards have about 12. The other ports stand idle: no plan was 4% used.

`--spill-by-port` draws every choice after the first by its port. It left 92% losing their visit, since a full guard admits the steady link and evicts visits, and so nobody moves on. So a cure must send a visitor whose visit is refused to another guard. That shows it to more guards, and was not tried.

## What it can hold

The disks would take 960 TB of blocks. With P4 it is 110 TB, since ports and plans limit repair, and no tenth may hold much. By calculation, 800 TB needs 2,000 holders that each have 730 GB, 1 Gbit/s and 20 TB a month, or seven times as many volunteers of this mix.

## The month again, after B3740

31 days each, with the load in proportion. The first seven runs have the burst of one minute (8356e046), and the last four have 0.8's of two (72ed4441). A change of timetable also changes the houses, so runs with one seed are no pair.

| Burst | Servers | Seed | Whole timetable | Lost their visit in a rush | Fullest plan | Slowest holder's repair, minutes |
|---|--:|--:|--:|--:|--:|--:|
| One minute | 100 | 1 | 96.3% | 95% | 85.3% | 103 |
| | 200 | 1 | 94.0% | 98% | 86.3% | 28 |
| | 200 | 2 | 95.7% | 95% | 85.8% | 55 |
| | 200 | 3 | 95.4% | 95% | 91.3% | 36 |
| | 600 | 2 | 96.4% | 97% | 91.4% | 28 |
| | 600 | 3 | 94.8% | 98% | 90.7% | 77 |
| | 1,200 | 1 | 94.0% | 96% | 91.5% | 373 |
| Two minutes | 200 | 1 | 95.4% | 95% | 91.5% | 48 |
| | 200 | 2 | 92.3% | 96% | 91.7% | 53 |
| | 200 | 3 | 97.3% | 93% | 90.8% | 31 |
| | 600 | 3 | 94.1% | 96% | 91.4% | 139 |

| Mark | Outcome |
|---|---|
| No plan is passed | **Met** in all eleven |
| No file is lost | **Met:** none of 500 stripes in any run. Repair is modelled, and in nine runs some holder took over 30 minutes |
| 95% of ordinary visitors get the whole timetable | **Missed** in five of eleven, among them the largest with each timetable. The houses are only 46 to 67% booked on average, so the likely cause is single relays that fill. That was not traced |
| Nobody in the rush is refused | **Missed,** for the cause above. Everyone had a link, but over nine in ten lost their visit, and 9 to 22% could not fetch 20 MB |

A whole month of 3,000 was not run. 1,200 took 40 minutes of one crowded core.
