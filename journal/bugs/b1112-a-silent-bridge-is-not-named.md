# B1112: a bridge whose packets are dropped is never named

**Found by** a model tester.

**Cause.** Only a dial's outcome was noted, and the carrier dropped the dial before it had one.

**Fix.** `bridge::dial`, which the browser shares, notes silence after 7 s and goes on. A silent proxy is not named in that way, since it looks like a silent guard. The outage's message points to it.

**Test.** See `bridge::tests::b1112_…`.
