# B5025: in the weekly rush, nine in ten lost their visit

**Found by** the model of [a month of volunteers](../a-month-of-volunteers.md). They lost their usher with it, while the ports of servers on plans stood idle. Sixty real servers showed the same.

**Causes.** There were two, and mending either alone gains nothing.

1. Every choice of a client followed steady rates. So when its first guard, usher, middle or courier was full, its others were too.
2. A guard lent only its part of what later houses can send all month. One with a plan also took its part to be that of its steady rate, however many clients came.

**Fix.** A client's later choices follow what servers can add out of savings (`rush::weight`). A guard lets a rush walk on its part of the later houses' ports. [The journal](../a-rush-on-savings.md) has the limit, the options and the figures: 22% now lose their visit, where 94% did.

**Cost.** Where servers on plans have saved nothing, a rush fares a little worse than before. Servers now carry three times as much in a rush, which [slows steady readers and can fail publishes](../pushing-a-rush.md). A fleet with no plans draws and lends as it did.

**Tests.** `visits::plans::b5025_…` with real clients, `paths::tests::b5025_…`, and `b5025_…` in `fleet_month`.
