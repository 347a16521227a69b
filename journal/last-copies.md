# A last copy is always repaired, within a budget (B365)

**Problem.** No disk shows that a block was paid for (R14), so a real last copy and an invented one [look alike](bugs/k42-one-house-without-a-pass.md). Version 0.5 refused both, except for an hour after losses among at most ten operators. That hour lived in memory.
On real processes, holders that restarted during their refill stopped at 20 of 576 copies, and the next loss took 4 of 4 files ([B365](bugs/b365-stripes-left-with-one-operator.md)).
Refusing also needed its own machinery: to stop sending refused blocks, to judge what a leaver could not hand over, and to make saved copies evictable again on others' word.

**Decision.** Take both, and charge the source's operator. [The reference](../docs/reference/storage.md#unpaid-copies) has the rules. Nothing makes a saved copy unsaved.

| Option | Why not |
|---|---|
| A proof of payment with each block | It needs the witnesses' signatures, which date a stripe (R2, R14). Blocks of 0.3 to 0.5 have none |
| Keep the hour on disk | It shows a time, and a loss outside the hour still loses files |
| Take only whole stripes | Anyone can encode noise, and a real stripe can lack columns |

## Where the build left the first design

These were found by reasoning, except where a test is named.

- **"Free if another operator has its next column" is no bound.** One charged column makes the one before it free, and so on round the stripe: 72 copies for one charge. Write-backs and seals had the same hole, at four columns.
  So a pull is free only if another operator has that very block, and a decode, write-back or seal needs 16 columns without any one operator. That gives 4.5 copies for each charge. The client's "can this be sealed" follows the same rule.
- **Decodes are not charged.** Whoever pays for one, the asker or the holder of most columns, a rogue can make that an honest server by hiding its own columns. They wait for the pulls instead.
- **An even share is too small in a large fleet.** Among 2,000 holders it is 0.2% of a disk, and a pair that shares a few more arcs than usual has more than that in common. A bucket is at least twice the shared part of the ring.
- **"Half of the reserve" counts copies, and is not a water line.** With a line, a full network that had lost a tenth would take third copies and refuse last ones.
- **That half is for each operator.** I first shared it. In `rogues::a_server_with_the_pass_is_charged_…` the rogue used it up, and 6 saved blocks stayed short beside free slots. Two rogues have no limit anyway.
- **An unsaved copy seconds a block,** since its upload was paid for. So the remains that a restart makes permanent use no budget.
- **A peer of another version is believed for a week,** not for ever, or a liar could hold a copy's place for good.

## What else the tests found

If every receiver had once failed a write, none was tried again: only moves probed such a disk, and last copies are no moves. 24 blocks stayed at one copy for 30 minutes after the disks were mended. Any offer now serves as the probe.
My first guess was that the failed writes had used the budget up. They had not, but could, so a copy that is not stored is refunded.

A publish that fitted was told "full" on 3 of 8 seeds, before any write. Its client had just joined, and measured a grown fleet by its old roster. It now waits up to 5 s for a newer one if more holders answer than it knows.

## Cost

- One operator can have 4 to 8 of its disks stored for each refill, times 4.5. In a fleet of a few operators that is all the room. A receiver's restart renews the budget.
- A rogue that denies having what it handed over makes honest holders spend their own budgets, up to two copies for one. Their refusals go to fallbacks, and raise the alarms.
- A decoded block is a last copy too, so its honest holder is charged when it spreads.
- Any restart makes a holder's unfinished uploads permanent, with three copies. Version 0.5 gave the room back if most other holders still waited for the seal ([K36](bugs/k36-permanent-remains.md)).

## Results

On real processes the same restarts now end with 576 of 576 copies and all 4 files, in 3 runs of 3.
46 seeded scenarios of restarts during a refill broke no promise.
After a cancelled publish and a restart, repair sent 140 blocks for 70 copies, and then none.
Repair with `known.rs` went from 6,039 lines to 5,639, tests included.

## Retiring (B515)

`server retire` printed only a count. Each part of a server now lists what it has yet to hand over, and repair keeps the gravest cause that each range's last survey saw: no place, silence, a publish that may still count on the copy, or plain copying.

## A charged copy counts as three (B551)

After a squatter's flood of two minutes in a nearly full network, a lost holder's blocks must still heal. That test failed on its own seed after an unrelated change, and then on 3 of 8 seeds.
Only the charged copy was booked against the room, though it draws two more. On 8 seeds, with a reserve of 20 slots:

| Charged copies may take | Least free slots | Seeds with a saved block left short |
|---|---|---|
| Half of the reserve, and all the open room | 0 to 36 | 3 |
| Half, and a third of the open room | 1 to 37 | 2 |
| A sixth, and all the open room | 17 to 36 | 2 |
| **A sixth, and a third** | 23 to 41 | 0 |
| A ninth, and a third | 21 to 40 | 0 |

The cost is that a full holder turns real last copies down three times sooner, with an alarm. The longer flood still leaves under 40 slots free, so B551 stays open.
On six seeds it leaves 22 to 38 of the reserve's 40 slots, so a rogue now takes under half of it, which is the design's bound. On one of them, one saved block then stays short after a loss.

Opening the reserve to last copies only where a holder was lately lost would keep a rogue out of it. That was weighed by reading, and not built: a restart forgets the loss, so a full network would again refuse real last copies, as in B365.
