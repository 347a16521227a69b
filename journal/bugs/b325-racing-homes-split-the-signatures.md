# B325: two homes that drew at the same moment left tokens standing out

**Found by** the stewards' tester, a model. A pass with two running homes was raised, and both refreshed at once. A whole batch stood out for good.

**Cause.** One steward signs a batch first, but the home that it refused went straight on to the next. The two batches then used up different stewards' room.

There was a second cause. A steward took one draw of a pass at a time, and gave no answer to another that came meanwhile. That home took the steward for dead, and began with the next.

**Fix** (`wallet/round.rs`, `mint/mod.rs`). A home that is refused by a steward that has counted more than the others waits until they have counted as much, or for a minute. It then asks the stewards without room first, so that it wastes no signature.
A steward lets up to four draws of a pass wait their turn.

**Not chosen.** Giving up after that refusal would let one steward, or a home that died with one signature, withhold the allowance.

**What failed.** A fixed wait of ten seconds: with real programs 5 of 12 pairs still failed. It left the second cause, and a winner can need half a minute for a circuit.

**Cost.** While it waits, a home asks for its accounts every 2 s. A home that died with one signature, or a steward that lies, delays a round by a minute.

**On real programs** the tester's script was lost. A new one left no token standing out in 12 pairs, but did not before the fix either, so only the simulator shows the fix.

**Still open.** The winner is held up for over a minute, only one of the homes reaches the first steward, or the loser or that steward runs 0.4.

**Tests.** In `passes::claims`: `a_home_that_loses_the_race_for_a_batch_leaves_the_winner_every_signature` and `a_steward_answers_two_homes_of_one_pass_at_once`, which failed before, and `known_bug_b325_…`.
The first replaces a test in which the homes raced only by chance.
