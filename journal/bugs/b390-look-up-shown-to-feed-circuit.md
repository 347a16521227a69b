# B390: a slow publish showed its tokens to a circuit that serves feeds

**Found by** the links fixer, a model, while tracing why `only_a_stripes_own_name_is_shown_to_two_couriers` failed on 7 of 40 fresh seeds.

**Those failures were no leak.** In five, two look-ups had the same permit, under one of the three keys that all reporters share, and the test's other reporter had not happened to show it.
In four, two circuits had drawn the same courier to pass picks on to, which among ten couriers is chance. The test now takes both for public, and a new one checks that each circuit draws anew.

**The leak beside them.** The trace showed a publish's look-ups leaving by both circuits. A publish spends first the tokens that it has looked up, and each holder of a new stripe is shown its token's id.
Couriers are holders and witnesses too. So on `reader` and `pocket`, a courier that served a followed feed could learn a new stripe of that follower, which those lanes are meant to keep from it (R20).
It needed a publish of two stripes or more, and to hold a block of the stripe or witness its token. On a small network it nearly always does.

**Fix.** A look-up takes the circuit that stores and seals take.

**Cost.** None that we could see. A token that the first courier calls spent is still shown to a second, or one liar could empty a wallet. So is a look-up that the first refuses.

**Test.** `passes::circuits::on_a_slow_lane_no_circuit_that_serves_feeds_is_shown_a_publishs_tokens`, which fails without the fix.
On real processes, a `reader` publish of 10 MB made its two look-ups at two couriers before the fix, and at one after it.
