# B1320: after a large growth, real losses waited behind blocks that only had to move

**Found by** a tester, a model. The ring grew twelvefold and two old holders were lost. Half of repair's bandwidth went to blocks with three copies, and about 20 whole stripes were counted as beyond repair.

**Cause.** A survey stopped at the first three candidates that had room, and never asked for displaced copies. So a block that lay elsewhere was offered as a last copy, or taken for lost.

**Fix** (`jobs/outliers.rs`). Before a block counts as short, all its candidates and the holders of displaced copies are asked. Before it is decoded, they are asked to send it.
More servers' word now counts, so each survey has such a fallback prove one block. The first version mended only the survey, and the tester's script still counted 22 stripes as lost.

**Cost.** Each short range is asked about at 20 holders, not 3.

**Test.** `growth::a_loss_does_not_wait_behind_the_moves_of_a_growth`.
Without the wider survey it fails, by only one short block. Without the look before a decode it fails with 72 stripes decoded or taken for lost.
