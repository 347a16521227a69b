# B325: two homes that drew at the same moment left tokens standing out

**Found by** the stewards' tester, a model. A pass with two running homes was raised, and both refreshed at once. A whole batch stood out for good.

**Cause.** One steward signs a batch first, but the home that it refused went straight on to the next. The two batches then used up different stewards' room.

**Tried, and not merged** (`wallet/round.rs`). A home that the first steward refuses, although its allowance covers the batch, waits ten seconds before it asks the others.

**Not chosen.** Giving up after that refusal would let one steward, or a home that died with one signature, withhold the allowance.

**Cost.** Ten seconds in such a round.

**Still open.** This closes only the case in the test. With real programs on a busy machine the tester's script still failed in 2 of 2 runs (5 of 12 pairs), and why was not found. A winner may need more than ten seconds, since a new circuit can take thirty. A loser on 0.4 does not wait.

**Test.** `passes::claims::known_bug_b325_a_home_that_loses_the_race_for_a_raise_leaves_the_winner_every_signature`.
