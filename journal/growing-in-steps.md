# Growing in steps

## The problem

An admission makes the tenth larger at once, and blocks follow hours later. When 12 servers became 60, six founders were a tenth, and their loss destroyed every file ([B2200](bugs/b2200-all-clear-after-growth.md)). The guide only advised steps.

## Where a newcomer waits

| Option | Verdict |
|---|---|
| It relays, and has no points yet | No. It is still one of the servers, so the tenth grows all the same. For that reason guards wait too |
| The stewards put off their votes | No. A vote is a person's decision, which `second` repeats and others carry. It would need a second queue that outlasts restores |
| It is silent and away | Nearly. But a guard that is away stays on clients' lists, and a holder's points stay on the settled ring, where they look like a loss |
| A tag of its own | No. With four stewards, two who let it in leave a majority for neither "waiting" nor "new", unless it has a fourth tag, which a list has no room for |
| **It is silent, away and new at once, and the roster leaves such a server out** | Built. No format changes, and a server on 0.8 works out the same ring |

The others lost by reasoning.

## How large a step is

The fleet may grow until its tenth, picked among the settled holders, has every copy of one block in 40. That is the limit that the ring already keeps in an outage: about 4 stripes in 10^9. Nine more may always join, so a fleet with too few holders cannot be stuck.

I expected 12 to reach 29, where a tenth is still two servers. It reaches 39, since three of eight founders have only one block in 48. A fleet whose points are bounded has less slack, and by calculation grows by about a quarter.

A step takes guards at half the pace of holders. With even shares, 39 servers had 26 holders, which is too few for spare copies, so the founders' loss was fatal where a growth at once had survived it (B3002).

## How stewards agree

A server waits only while a majority say so, and a bare majority casts the votes. So either of two voters can let one in, and two different choices would add up to twice the step. A steward therefore holds every newcomer once not all would fit, before it votes. It chooses a step only from a roster that has stood for 5 s, by house and id, so all choose the same.

A network that is being founded would wait ten minutes or more for each doubling. So while anyone waits, stewards ask the holders, and let all in if none has a block.

## What it costs

In the simulator, 8 holders have 480 blocks, and every server moves one in 4 s. The grace period is 20 s. Seed 1, in seconds, from `repair::steps::b2200_no_tenth_…`:

| 12 servers grow to | Sizes | Most blocks of a stripe on one tenth (9 destroy it) | All founders' loss is harmless after | All have joined | All have settled |
|---|---|---|---|---|---|
| 60, at once | 60 | **15** | 210 | 1 | 281 |
| 60, in steps | 39, 60 | 5 | 190 | 276 | 356 |
| 120, at once | 120 | **24** | 200 | 1 | 321 |
| 120, in steps | 39, 99, 120 | 5 | 200 | 437 | 516 |

**The founders matter no longer than before.** The second reader of B2200 and I both guessed that they would. But their own ports are the limit, they send each block once either way, and one step already takes most blocks to a newcomer. The times are sampled every 10 s.

The growth as a whole takes 1.3 to 1.6 times as long, and blocks that move twice cost traffic, which was not counted. Volunteers who wait have the alarm "not listed".

## Left

- A step that never settles holds up the rest for 30 days. A lying tenth of the holders can bring that about. `grow_at_once` ends it.
- Admitting only guards can leave too few holders, and the nine that may always join then make the tenth larger than is safe. `steward status` fails and says so.
- A client on 0.8 takes a waiting guard for one that is away, and keeps it on its list. While far more guards wait than serve, such a client may find none of its eight (B5402).
- Servers that come back from being away do not wait, since they may have blocks ([B5510](bugs/b5510-returning-servers-skip-the-steps.md)).
- The simulator's other tests still grow at once, which is harder on every other part, and is what stewards on 0.8 do.
