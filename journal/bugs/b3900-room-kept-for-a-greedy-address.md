# B3900: a guard kept room for a greedy address, and slowed another's visit

**Found by** `an_address_with_many_visits_gives_way_before_older_ones_and_slows_no_newcomer`, once `sprint` had fallen to 576 KiB/s. At 864 it had passed with 1% of the room to spare.

**Cause.** A guard expects as many newcomers as it had before the last mark, and leaves room for them when it grants a step. It counted those of an address that held too much already, so the next visitor from elsewhere got `jog`.

**Fix.** A visitor leaves room only for newcomers whose addresses were not greedy. A greedy one still leaves room for all.
