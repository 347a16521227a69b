# B103: a drain emptied the store of a server that was a holder again

**Found by** the upgrade tester, a model. A holder was made a guard by mistake, and a holder again while its drain ran. The drain went on, and then cleared the live store.

**Cause.** The drain kept the proofs that it had collected. But the server now proved its copies again, so the other holders dropped theirs as surplus.

**Fix.** A drain ends as soon as the roster has the server as a holder, and starts from nothing if it is made a guard again.

**Cost.** None. **Test.** Simulator: `repair::upgrade::a_guard_that_is_made_a_holder_again_during_its_drain_keeps_its_store`.
