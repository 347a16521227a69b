# B180: a draw that outlasted its circuit was repeated word for word

**Found by** the fixer of publishing, a model, who ran `on_a_slow_lane_one_courier_sees_the_new_stripe_and_no_parcel_links_two` on fresh seeds. One of ten showed the same bytes of a `Draw` at two couriers.

**Cause.** A question was encrypted once, and sent again as it was on the next circuit. Two couriers could so match their circuits (R20). Those carry nothing but draws, but are on the client's lasting paths.

**Fix.** Each try is encrypted anew. It costs nothing, and stewards need no change.

**Test.** `passes::circuits::a_draw_that_outlasts_its_circuit_is_not_repeated_word_for_word`.

The first guess was the test's earlier failure, a `Check` that went to any courier. That had been fixed with [B47](b47-fetches-starve-other-errands.md).

That test had a fault of its own too. It takes for public what one other reporter sent, but a pick is signed with any of three shared keys, and that reporter's few picks can miss one. It now adds the picks of a large publish.
