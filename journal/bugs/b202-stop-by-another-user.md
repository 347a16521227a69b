# B202: `client stop` told a user who could not enter the home that no client runs

**Found by** the second tester of the clients, a model.

**Cause.** A lock that could not be opened was taken for none.

**Fix.** The stop fails, and says that it cannot tell.

**Test.** End to end, `homes::a_user_who_cannot_enter_a_home_is_not_told_that_no_client_runs`.
