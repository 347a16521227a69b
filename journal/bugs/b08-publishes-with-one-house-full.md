# B8: with one house full and one server down, publishes failed

**Found by** the storage tester, a model. Nine of ten small publishes ended with "part of the upload is gone".

**Cause.** That of [B1](b01-one-full-house.md). Stripes that lay in one house were picked as randomizers. Their seal had to replace the missing server's copies, and holders refused those as invented.

**Fix and cost.** Those of B1. Such stripes can be sealed, and a network with a full house says "full".

**Tests.** Simulator, in `repair::one_house`: `a_network_says_full_when_one_house_is_and_repairs_all_that_it_saved`. `a_stripe_that_was_saved_in_one_house_serves_as_a_randomizer` passes on 0.4 too,
where the seal stayed in one house, and guards the new rule, under which it must not.
