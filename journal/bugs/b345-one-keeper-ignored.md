# B345: the one keeper that knew of a hand-over was taken for a liar

**Found by** the fixer of feeds, a model, by reading, and shown in the simulator. It came with [the hand-over](../keepers.md).

**How it showed.** Five of eight holders handed over to twelve. Then only one of the five ran, beside the other three, and ten more were admitted. They answered without hearing the twelve, so a post could be overruled.

**Cause.** Two majorities may share one server, but keepers that at most a quarter name were ignored.

**Fix.** One server is believed if its keepers only add admitted holders to the last ones. While the holders have not changed, no such set exists.

**Cost.** During growth, a liar that names silent newcomers can hold up a start until they run or are revoked.

**Test.** `feeds::outages::hand_overs::one_keeper_that_knows_of_later_ones_is_believed`.
