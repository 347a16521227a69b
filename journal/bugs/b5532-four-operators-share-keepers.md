# B5532: with four operators, two spare copies of a block shared a keeper

**Found by** [the simulated year](../a-simulated-year.md), in which the same few blocks were short again and again.

**Cause.** A block's holders leave one operator of four to keep its copies. Its eight holders often leave one of [the block's thirds](b3802-some-blocks-are-a-spare-copy-short.md) empty. That third's giver then drew from the other two, and could meet another copy's keeper: 21 of 720 blocks among 32 holders.

**Fix.** A giver whose third has no such holder draws within that third from any operator but its own, as a fleet of three operators does.

**Cost.** That copy lies with an operator that also holds the block, on another server.

**Test.** `raids::lifetime::b5532_…`.
