# B5006: a holder on a monthly plan gave spare copies more slowly than they ran out

**Found by** a model tester, who measured 266 GB in 27 days on a plan that may keep 410.

**Cause.** Giving had 5% of the steady rate, but a port lets a plan keep so many blocks that it needs up to 11%. A giver that was behind also began with the copies that end first, so it never caught up, and new blocks got none meanwhile.

**Fix.** With a port, giving may take 15% while repair rests, out of repair's unused quarter. Copies that are over a round late become a *backlog*. It is given latest round first, and behind whatever falls due meanwhile.

**Cost.** The purse of calls pays, so the plan is not passed. But a full holder leaves up to 11% of the steady rate less for reads, where it left 5% less. The bookmark has a second version, which 0.8 takes for none.

**Left.** While repair is busy, giving has 5%. A holder with more blocks than `server init` allows can still fall behind. Both show in `Spares::duty`.

**Tests.** `raids::lifetime::b5006_…` and `bookmark::tests::b5006_…`.
