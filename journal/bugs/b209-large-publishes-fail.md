# B209: two publishes of 20 GiB failed instead of waiting for each other

**Found by** the second tester of the clients, a model.

**Cause.** All publishes shared 32 GiB, chunk by chunk, and one that found none left failed.

**Fix.** One publish at a time may pass the shared room, and the others wait. Taking the size at the start would not work for a pipe.

A memo then waited behind two such publishes, as the third home tester, a model, saw. The first 32 MiB of each now take no room.

**Cost.** The indexes can take 100 MB, where they took 50.

**Test.** `share::large_publishes_wait_for_each_other_and_only_one_that_is_too_large_fails`.
