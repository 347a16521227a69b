# K35: retiring hung although others had room

**Found by** the storage tester, a model. Of eight founders that retired at once, two had not finished after 900 s, in one run of two.

**Cause,** by reading. A receiver took a block only if the other house had its stripe. It asked with `Which`, to which a retiring server says "lacks", and it stopped at the first three servers with room.
So servers that retired together could not vouch for each other.

**Fix.** The last step of that test asks every candidate, and every holder of displaced copies, with `Holdings`, which a retiring server answers truly. Blocks that nobody will take end the command with an error ([B2](b02-retire-without-proof.md)).

**Cost.** One call to each of those servers for a stripe that the cheap questions do not settle.

**Test.** Simulator: `repair::growth::founders_that_all_retire_after_fast_growth_hand_over_every_block`, which allows twice the time that the caps need.
