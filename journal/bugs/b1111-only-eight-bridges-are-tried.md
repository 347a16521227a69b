# B1111: only eight guards' bridges are tried

**Found by** a model tester: with 3 working bridges of 20, a quarter of homes never started.

**Cause.** The list was cut to eight, as for a client that draws from the whole roster.

**Fix.** Every guard that a bridge leads to is listed, in the order of the client's secret. The reader chose them, so a blocker can steer it to no other. Untried ones go before second tries, head starts shrink so that the list takes 30 s, and dead ones rest for a minute or two while one works.

**Test.** See `visits::one_guard::b1111_…`.
