# B217: a server that knew no present steward stayed present and empty

**Found by** the second operators' tester, a model. After all founders were replaced, a holder was set up again with the first `network.toml`. It never got a roster, and a third of the blocks kept two copies.

**Cause.** It took the stewards for outsiders and refused their lists. They counted its answer as a sign of life.

**Fix.** A steward whose lists are refused hands over the chain, one amendment at a time, since an outsider's calls must be small. A server that still refuses, as 0.4 does, counts as silent.

**Cost.** Call 96. Anyone can make a server check an amendment's signatures.

**Test.** `succession::a_server_that_knows_no_present_steward_learns_of_them_or_is_dropped`.

**Turned down.** `CallBack`, as stewards have it, would let a stranger make any server dial any address.
