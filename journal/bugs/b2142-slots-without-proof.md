# B2142: a slot with no proof comes back only within the allowance (open)

**Found by** the model that fixed B2021 and B2022, by reasoning.

**Cause.** Version 0.6 kept no votes, and a steward that votes by catching up has none either. If one such ledger is all that can be read, the others see the same as from a steward that has made the slot up. Signing would break PASS9, and refusing breaks PASS5 for a lowered or stopped pass.

For 0.6's slots that ends with their period. The other case needs the former of two stewards to be off while its successor first catches up. Copying the votes with every slot might mend that, and was not tried.

**Test.** `histories::known_bug_b2142_…`, for the first case.
