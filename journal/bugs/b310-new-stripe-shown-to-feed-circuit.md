# B310: a slow publish could show its new stripe to a circuit that serves feeds

**Found by** a model that ran `on_a_slow_lane_one_courier_sees_the_new_stripe_…` on fresh seeds. It failed on 2 of 8, with no fault.

**Cause.** A store avoided a circuit that would end within a store's time, and that counted for more than avoiding the short-lived circuit (R20). So in the last seconds of a long-lived circuit, `Assemble` went to a courier
that may serve a followed feed. That was rare until [B111](b111-first-circuits.md) made a link's first long-lived circuit end after about 100 s, when a first publish of 100 KB does too.

**Fix.** On slow lanes a store keeps to the long-lived circuit to its end, and is sent again on the next.

**Cost.** Such a store can be sent twice, which needs no second token. Both long-lived couriers then see the stripe's name, as they did through its seals.

**Tests.** `dispatch::tests::a_slow_lane_shows_no_store_to_a_short_lived_circuit_…`, and in the simulator `passes::circuits::only_long_lived_circuits_see_the_new_stripe_…`.
Without the fix that failed on 3 of 10 sets of four seeds, and with it on none of 23. It was not shown on real processes.
