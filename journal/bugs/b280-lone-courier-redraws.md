# B280: a lone courier could choose its partner by ending its circuit

**Found by** the links fixer, a model, while checking [B159's fix](b159-one-circuit-cannot-publish.md) against R9.

**Cause.** A client with one circuit has its second randomizer picked by one of three other couriers, so that no courier chooses both. The three were drawn anew for each circuit.
A courier that refused them and then ended its circuit got three more, as its path was the only one to rebuild. In the simulator it met all nine others in four circuits.

**Fix.** The three stay with that courier for the shortest life of a long-lived circuit after their last use, whichever circuit leads to it. That holds only while it is the client's only courier.

**Cost.** A lone courier can link the circuit that it ended to the next one. Their middle and timing already told it that.

**Test.** `transfer::one_circuit::a_lone_courier_gets_no_others_to_choose_from_by_ending_its_circuit`, which fails without the fix.
