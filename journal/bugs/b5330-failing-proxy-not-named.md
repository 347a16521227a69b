# B5330: a failing proxy was not named

**Found by** the clients tester, a model: a silent one was not named for 60 s. With one that refuses every target or shows a portal, the guards were said to have gone, and a proxy was advised.

**Cause.** Only a bridge's silence was noted, and the guess that the guards have gone came before the proxy.

**Fix.** A proxy that gives no tunnel in 7 s is named while the dial goes on. So is one whose tunnel is refused or leads to no guard, with the advice to get a newer network file if it works.

**Cost.** None.

**Test.** `sdk::b5330_…`.
