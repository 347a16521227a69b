# B208: a home that came back with open modes stayed open

**Found by** the second tester of the clients, a model. Other users could read its pass and secret.

**Cause.** Modes were set only when a file was written.

**Fix.** Each start closes the home's own files. The folder stays as it is, since it may hold other things.

**Test.** End to end, `homes::a_home_that_comes_back_with_open_modes_is_closed`.
