# B3100: two couriers were shown one publish's ticket for the last room

**Found by** `only_a_stripes_own_name_is_shown_to_two_couriers`, once other changes had shifted its run. Version 0.7 fails it on other seeds.

**Cause.** The ticket kept to a leg, whose first tails go to different couriers.

**Fix.** A new courier gets a new ticket, as a new leg does.

**Cost.** In a nearly full network, a rival can take a publish's room at that moment. Keeping both would need the ticket encrypted to the holders that keep reservations.

**Left.** On some seeds of 0.7 the same test finds a `Measure` at two couriers. Most likely it was asked again, with its nonce, when a tail ended.
