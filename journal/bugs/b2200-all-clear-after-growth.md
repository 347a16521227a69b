# B2200: after a large growth, a tenth destroyed files, and `steward status` passed

**Found by** a model tester, on real processes.

**How it showed.** A nearly full fleet of 12 grew to 60. Status passed, six of the first eight holders were killed, and 4 of 4 files were lost.

**Cause.** The check for B1002 went by the ring points that are listed, and not by where blocks lie. It asked only the large holders, and took a copy on any other for safe.

**Fix.** Size has left the rule. A holder counts what it has out of place on under two rightful holders. Status asks holders of every size, and fails if a tenth of them has much of that.

**Left.** The files are still at risk until they have moved. Six holders were half of the fleet that stored them, and admitting others cannot move a block at once. So that part has no fix, short of refusing volunteers who would end the risk sooner.

**Cost.** Status asks up to 128 holders, where it asked 64. It can miss founders that are under a fiftieth of a fleet of thousands.

**Tests.** `repair::uneven::b2200_…` and `safety::tests::b2200_b2220_…`.

## A second reader on "no fix"

**It holds for the files.** At the moment of an admission no byte has moved, so whichever servers could destroy a file before still can. No rule of placement or repair changes that, and `known_bug_b2200_…`, which kills at that moment, can never pass.

**It does not show that P3 must be broken.** Stewards could admit in steps, each once status passes, so that a tenth is never too many of the founders. That keeps the letter of P3, and leaves the same deaths fatal for longer. So it is rightly advice and not a rule.

**The window could be shorter.** It ends when two copies of nearly every block have moved, in no order, at the lowest priority. Moving one copy of each block first would make the files safe after about a third of the traffic. That is by calculation, and is not built.

## One copy first

**Built** (`repair/first_moves.rs`). While holders are new, a holder offers a block that no newcomer has to its first newcomer alone, and holds back its other moves. That newcomer makes the rest. "Has a rightful copy" would be the wrong test, since that may be a founder's.
It is all on the sending side. A new kind of `Need` would have put first copies ahead at the receivers too, but 0.7 could not decode it during an upgrade.

In the simulator, 8 holders have 480 blocks, and every server moves one in 4 s. Sending each block once takes them 240 s, which is the floor. Seed 1, in seconds, before and after:

| 12 servers grow to | No stripe depends on the founders | Under one block in 80 does | Every block is in place | Blocks that founders sent |
|---|---|---|---|---|
| 36 | 260, 210 | 360, 305 | 415, 330 | 731, 489 |
| 60 | 250, 195 | 385, 260 | 440, 285 | 808, 479 |
| 120 | 250, 215 | 375, 295 | 435, 325 | not counted |

**It does not halve the window.** It takes off 15 to 32%. The calculation of 2.07 copies a block assumed that founders send every copy. Newcomers already passed blocks on, so founders sent 1.5 to 1.7. They now send one, and no order can do better.

**What failed.** At first the last move came later than before, at 500 to 725 s. A count of waiting blocks was kept under the start of its range, which moves as copies are erased, so founders waited for blocks that had gone. And a newcomer surveyed only one new copy in 16. I fixed both together.

**Left.** The known issue stays, for the time that the founders need to send their disks once. A block with a spare copy on a newcomer is safe sooner ([B3002](b3002-spare-copies-not-saved-after-growth.md)). `steward status` still waits for two rightful copies. A fleet that grows by enlarging disks has no newcomers, and moves as before.

**Tests.** `repair::first_moves::b2200_…` failed before. `a_newcomer_that_accepts_moves_…` holds the ten-minute limit on waiting.

## Fixed in 0.9

Stewards let newcomers join [in steps](../growing-in-steps.md), with nobody acting, so a tenth is never too many of the founders. `repair::steps::b2200_…` checks that by the disks throughout a growth, and shows that a growth at once still fails it. It replaces `known_bug_b2200_…`, which built a grown fleet by hand, and so could never pass. [B5406](b5406-late-starters-skip-the-steps.md) was left, and has its own fix.
