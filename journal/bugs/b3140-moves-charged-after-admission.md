# B3140: an ordinary move was charged as an unpaid copy

**Found by** a model, when `repair::budget::ordinary_losses_and_moves_are_charged_to_nobody` failed after an unrelated change. On 0.7 it fails on 5 of 24 seeds.

**Cause,** by reading. A holder asks who else has a block before it takes one on a single operator's word. Just after an admission, the others may not know the newcomer yet, and give no answer. That was taken for "nobody has it".

**Fix.** For a move, it asks again after three seconds before it charges. The test then passed on 24 of 24 seeds.

**Not chosen.** Refusing such a move. A last copy that was once turned down is offered as a move for ten minutes, and would be refused again.

**Cost.** A dishonest source's moves are three seconds slower. A roster that is later than that still costs the source a few copies of its budget.
