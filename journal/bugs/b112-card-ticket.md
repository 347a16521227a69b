# B112: the upgrade lost a paid, unfinished publish from a card or share

**Found by** the home tester, a model, while trying to break the fixes.

**Cause.** The fix of B61 left files' numbers out of the ticket on disks that renumber them, and so changed the ticket of what 0.4 had begun.

**Fix.** A source takes the older ticket if the home has a checkpoint under it. One that 0.4 began is still lost if the card is mounted again, as it was on 0.4.

**Shown by** `a_publish_that_0_4_began_from_a_card_keeps_its_ticket`, in `crates/sdk`.
