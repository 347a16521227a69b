# B3802: some blocks are a spare copy short, with no fault (fixed in part)

**Found by** `check_history.py quiet`, which reads the spare copies from real disks. [The manual](../../docs/reference/spare-copies.md) says that every block has three until half of the slots are used, and two up to 60%.

| Holders | Slots of each | Nearly empty: blocks with two | At 55%: blocks with one |
|---|---|---|---|
| 40 | 432 | 55 of 720 (7.6%) | 48 of 3,096 (1.6%) |
| 120 | 269 | 12 of 768 (1.6%) | 71 of 5,808 (1.2%) |
| 120 | 810 | 37 of 768 (4.8%) | 117 of 17,520 (0.7%) |

No block had none in these runs (see also [a later one](../outside-check-0.8-third.md)), and a restart of every server changed little. The first row leaves out four more whose second keeper also held the block for a while. The other two are the same case with 180 servers.

**Cause, from reading.** Each giver draws its keeper alone, and a keeper takes a second claim to a block without saying so, which keeps it secret (C4). So two copies can be one.
Among *n* holders that strikes about 3/*n* of the blocks in an empty network: 8% and 2.5% here, and 0.15% among 2,000. At 55% it explains 1.6% and 0.5%.
The simulator's `b1804_…` knew this and allowed one block in twenty, and `raid_odds.py` draws keepers in the same way, so the odds that the manual gives still hold. But it says "every block".

The rest at 55% seemed to be keepers that are fuller than most, and give up a second copy that nobody replaces. Stores were 43 to 68% saved blocks in the second row, and 47 to 62% in the third. The 4.8% was not traced.

## What thirds show a raider

If each of a block's givers draws from another third of the holders, no keeper need say anything. But givers share no secret, so whoever has the key can work the thirds out.
A spy learns nothing more. A raider takes a stripe's public holders, and spends the rest of its tenth on those that lie in the right third for the most columns.

| Option | Verdict |
|---|---|
| The same thirds for all blocks | One third then has the last copy of many columns. After 300 holders had gone, 100 MB was hidden in 7.6% of raids with no spies, against 0.01% with free draws and 0.12% with the next row (a draft of the model, 20 trials) |
| **Thirds by a hash of the holder and the block's position** | Chosen for up to 300 holders (`spares/thirds.rs`) |
| Thirds by a secret that the givers derive from their keys | The raider takes those keys first (C4) |
| A keeper says that it has the block, or passes a second copy on | Any spy can then ask everyone (C5) |

`scripts/thirds_odds.py` gives how often a tenth, half of it spies, hides 100 MB in a fleet that is 55% full. Free draws include their shared keepers. Each row has 300 trials, and rare files dominate the means, so trust them to a factor of two or so.

| Servers | Free draws | Thirds |
|---|---|---|
| 180 | 0 | 0 |
| 300 | 0.000018% | 0.000013% |
| 450 | 0.00013% | 0.00018% |
| 600 | 0.00018% | 0.00041% |
| 1,200 | 0.00068% | 0.0029% |
| 3,000 | 0.00071% | 0.0066% |

I had expected thirds to cost nothing. At full size they would make a raid about nine times likelier to work, to mend 0.05% of the blocks. So larger fleets draw freely, as before, and `raid_odds.py` still holds for them.
Only the draw changes. Keepers take, keep and show any copy as before, so none that is stored is lost.

## Keepers that are fuller than most

With thirds, a full fleet still had blocks with one copy. Their keepers were up to 66% full, and had no third copy left to give up. Such a keeper now reads a needed copy before it erases it, and offers it to others (`spares/handing_on.rs`).
They take it only into empty room, or for a third copy. The receiver learns who kept it before, and no longer does. Writes of missing copies skip this, so repair's deadline does not pay for it.

| Build | Simulator: under three at 25% full, and under two at 55% | `quiet`, of 720 and about 3,100 blocks: the same, and after a restart |
|---|---|---|
| Before | 39 and 57 | 55 and 48 |
| Thirds | 0 and 40 | 0, 10 and 5 |
| And handing on what publishes push out | 0 and 16 | Not run |
| **And what moves push out** | 0 and 4. Ten minutes later 0, on three seeds | 0, 4 and 0 |

**A wrong guess:** that publishes did the evicting. They stop at 55% of each disk, and go to fallbacks. The moves that follow take the rightful holder past that.
The last four blocks, in both columns, had two keepers, of which one was also such a fallback until its move was done. `quiet` reads the disks before that, so **it still reports SPARES as broken.** The simulator's test waits for the moves.

## Left

- Among over 300 holders, 3/*n* of the blocks have two copies in place of three, and 1/*n* have one in place of two. For 2,000 that is 0.15% and 0.05%.
- A keeper that comes to hold its block hands the copy on (`spares/doubles.rs`): at once if it is rightful, and after an hour if it only stands in. Until then the copy adds nothing. Turning such a block down was tried, and removed: a holder then answers an offer unlike the others, which `secrecy::while_a_public_holder_serves_…` forbids.
- "Half of the slots" goes by each keeper's own disk. One that is fuller turns a third copy down, or a new block would have more than an old one (R2).
- A copy that waits to be handed on is lost in a restart, or if 256 wait already.

**Tests.** `raids::room::b3802_…` is the simulator's column, and leaves 38 blocks short if nothing is handed on. `b1804_…` now allows no short block, and had 9 before. `room::b3802_a_keeper_that_…` leaves 4 copies beside their blocks without the move, and `open_bugs::known_bug_b3802_…` shows the first point above.
