# B5007: too few spare copies after a growth, during a dip, and with three operators

**Found by** a model tester, who counted copies on the disks. `steward status` passed each time.

| Case | Cause | Fix |
|---|---|---|
| Growing past 27 holders | The first copies were given while blocks moved. A newcomer passed a block before it came, and the founder after it had gone | The bookmark notes the crossing. Once the fleet has settled, all run three rounds ahead ([why](../spare-copies-for-life.md#growing-past-the-threshold)) |
| A dip to 27 | New blocks got no copies, but the bookmark moved on | A holder that has begun to give goes on |
| Three operators | No keeper could be of a holder's operator | If there is no other, a keeper is any server that lacks the block and is not of the giver's operator. With one operator, `Spares::duty` says so |

On real servers, 20 holders grew to 40. Of 480 blocks, 79 had under two copies until the fleet settled. Half a minute later none had under three.

**Cost.** For 27 days after the crossing, blocks have up to six copies where there is room, and new blocks are given as many. With three operators, two of them know a keeper each of their own blocks, as their own server.

**Left.** Until the fleet settles, blocks are short as before, and holders say that they are still giving.

## When the ring changes during the round after a loss

[The simulated year](../a-simulated-year.md) showed that this is the usual case: the lost holders are replaced, or come back. Each giver runs ahead at its own pace, so a block's turn passed from one that had yet to reach it to one that had gone by.
With half of the holders slow, 32 of 720 blocks missed the round when others joined, and 26 when the absent returned. The gap showed only weeks later, when the date had caught up.

| Option | Verdict |
|---|---|
| Run another round ahead after each change | A fleet of volunteers always changes |
| The former giver keeps its turn until the round ends | It may have erased the block by then |
| The new giver gives all rounds ahead again | Each join would add copies to old blocks only (R2) |
| **The new giver asks the former one how far it had come** | Chosen (`spares/inheriting.rs`). The others were only reasoned about |

It also goes back for a block that repair brings late. Now none of the 720 misses the round.
At first a newcomer also waited until it had settled. That was removed: in one simulated year it stayed new for 180 grace periods (B5534), and gave nothing ahead meanwhile.

**Cost.** While it is ahead, a holder makes one small call to each former giver at a change of the ring. A former giver that lies can have it give the rounds ahead again, for the blocks whose turn has just passed between them.

**Left.** What is owed for this is in memory, for 65,536 stretches of the ring, so a restart drops it. A former giver that is gone cannot be asked. A change during an upgrade from 0.7, or while a giver is behind the date, can still leave gaps.

**Tests.** `raids::lifetime::b5007_…` (four).
