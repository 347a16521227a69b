# B2420: the bound ignored operators, so a tenth destroyed files while status passed

**Found by** a model tester, on real processes. One sponsor ran all 24 couriers, beside two middles. Three servers had every copy of 17% of the blocks, and their loss destroyed 7 of 10 files.

**Cause.** `tenth.rs` drew the third copy from all other holders. Placement skips the operators of the first two, so the third copies gather on the few others.

**Fix.** The estimate leaves those operators' points out of that draw. It tries two tenths in each house: the largest holders, and the largest of each operator by turns. It is never lower than before, and the same where no operator has two holders.
Where no bound is enough, as in the tester's fleet, `steward status` fails and asks for holders of other operators.

**Measured** with real placement on 120 random fleets with one sponsor in each house. A search that knows nothing of operators picks the worst tenth, which is then tried on 4,000 other blocks.

| | Worst share of blocks | Fleets over 2.5% | Status fails |
|---|---|---|---|
| Before | 7.6% | 29 | 0 |
| After | 2.3% | 0 | 14 |
| No sponsors | 2.1% | 0 | 0 |

The last row is over one in 80 too. These rings have only 256 points for most holders, and the estimate goes by points and not by the arcs that they happen to get.

**What failed.** One average for a whole house still allowed 4%, where a single small operator stood beside a sponsor. Each house's largest operator is now counted apart.

**Cost.** Such fleets get a lower bound, and so less room. Where status fails, the files are still at risk until the stewards admit others: with two middles and 24 couriers of one operator, no placement gets under one block in 24.

**Not covered.** Zones also bar holders from the third copy, where nearly all are in one. That is by reading only.

**Tests.** `tenth::tests::b2420_…`: both failed without the fix. In the tester's script status now fails, and the worst tenth has 4.3% of the blocks.

This fix caused [B2580](b2580-empty-network-says-full.md).
