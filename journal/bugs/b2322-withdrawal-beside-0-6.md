# B2322: `change withdraw` failed beside stewards on 0.6

**Found by** a model tester of the fix for B1863, on real processes.

**How it showed.** The vote was withdrawn, but the command failed and said that two running stewards did not answer.

**Cause.** That fix counted a steward that lacks call 169 as unheard.

**Fix** (`steward/withdrawal.rs`). The steward swaps lists with such a one. Call 169 exists because 0.7 joins a change by itself, and that step must end first. Version 0.6 backs a change only when told to, so its list is the whole answer. One that refuses our list still counts as unheard.

**Test.** `handovers::a_steward_that_withdraws_learns_what_those_on_0_6_back`.

The fix and its test were later deleted, with all code for peers that run 0.6 ([crates-by-role](../crates-by-role.md)).
