# B203: a start in a home that had just been moved left no client

**Found by** the second tester of the clients, a model. B26's fix caused it.

**Cause.** The old client answered on the moved socket for up to a second before it ended.

**Fix.** A client whose home is gone gives no status, and a start waits 3 s for it to end.

**Test.** End to end, `homes::a_start_in_a_home_that_has_just_been_moved_leaves_a_client`.
