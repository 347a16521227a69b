# B5007: too few spare copies after a growth, during a dip, and with three operators

**Found by** a model tester, who counted copies on the disks. `steward status` passed each time.

| Case | Cause | Fix |
|---|---|---|
| Growing past 27 holders | The first copies were given while blocks moved. A newcomer passed a block before it came, and the founder after it had gone | The bookmark notes the crossing. Once the fleet has settled, all run three rounds ahead ([why](../spare-copies-for-life.md#growing-past-the-threshold)) |
| A dip to 27 | New blocks got no copies, but the bookmark moved on | A holder that has begun to give goes on |
| Three operators | No keeper could be of a holder's operator | If there is no other, a keeper is any server that lacks the block and is not of the giver's operator. With one operator, `Spares::duty` says so |

On real servers, 20 holders grew to 40. Of 480 blocks, 79 had under two copies until the fleet settled. Half a minute later none had under three.

**Cost.** For 27 days after the crossing, blocks have up to six copies where there is room, and new blocks are given as many. With three operators, two of them know a keeper each of their own blocks, as their own server.

**Left.** Until the fleet settles, blocks are short as before, and holders say that they are still giving. Holders that join during an upgrade from 0.7, or during the round after a loss, can still leave gaps of the first kind.

**Tests.** `raids::lifetime::b5007_…` (three).
