# B2580: an empty network said "full" beside one operator's couriers

**Found by** a model tester of the fix for [B2420](b2420-bound-ignores-operators.md), on real processes. Of four middles, two were dropped, beside 14 couriers of one operator. Every publish then heard "full".

**Cause.** That fix also counted operators in `Tenth::exposed`. The room's estimate reads it as the cube of a share of the ring, and gives no room past one block in 16.

**Fix.** That number goes by points alone again. The bound and `steward status` still count operators.

**Cost.** Such a fleet takes files while status fails. There the worst tenth has one block in 14, and destroys about 2 stripes in 100,000, by calculation.

**Test.** `tenth::tests::b2580_…`, which failed before.
