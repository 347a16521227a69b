# B155: a steward's return ended a running publish

**Found by** the posting tester, a model. The fix of [B55](b55-steward-is-back.md) caused it. A pipe of 20 MB stalled for 90 s, failed with 24 tokens spent, and had to pay again.

**Cause.** The return marks every token that lacks that steward's signature. The publish waited 90 s for it, and the wallet asks only every 4 to 8 minutes.

**Fix.** Work that has begun to pay waits up to 13 minutes. Asking sooner would be simpler, but the draw names the pass, and the steward could tie it to the publish.

**Cost.** Such a publish stands still for that long, and does not say why.

**Test.** `absences::a_publish_that_has_begun_to_pay_waits_for_the_signature_of_a_steward_that_is_back`.
