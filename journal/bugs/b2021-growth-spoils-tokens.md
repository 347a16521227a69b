# B2021: growing from one steward spoilt a lowered or stopped pass's tokens

**Found by** a model tester of the fixes, on real processes.

**Cause.** A slot was measured against a majority of the present stewards. One vote had won it, and one of two is none. The newcomer would vote only within the allowance.

**Fix** (`mint/proofs.rs`). A steward that catches up votes for each slot that a majority of the stewards of its time vote for. Former stewards count so only until it has caught up with them, or a sole founder could issue tokens alone for good.

**What failed.** The checker found A, then A and B, then B and C. C read only B, who is no majority of two. A steward now asks the former ones whenever a slot is in doubt. [B2142](b2142-slots-without-proof.md) remains.

**Test.** `histories::growing_from_one_steward_…`.
