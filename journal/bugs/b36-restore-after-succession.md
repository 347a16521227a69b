# B36: a restored founder never rejoined

**Found by** the operators tester, a model. Once the other founders had been replaced, a restored steward was "catching up" for good, while the others' `status` exited 0.

**Cause.** It took today's stewards and servers for outsiders, who cannot hand over lists. `status` read its refusal as version 0.3.

**Fix.** They ask it to call back, as in [B31](b31-restored-stewards.md). `status` asks each steward whether it has caught up, and fails if one has not, or does not know the asker.

**Cost.** `status` makes two more calls to each steward.

**Test.** `stewards::restores::a_restored_founder_rejoins_stewards_that_it_has_never_heard_of`, which fails without the call back.
