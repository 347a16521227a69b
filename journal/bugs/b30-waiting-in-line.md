# B30: starts waited for each other, and commands past 1,024 failed

**Found by** the client tester, a model.

**How it showed.** With the network down, a second start gave up after 119 s, and `--offline` returned after 59 s. Of 1,100 fetches 76 failed, and so did `client status`.

**Cause.** A start kept its turn while it waited for the network. The socket refused every kind of command past one count.

**Fix.** The turn ends once the client has claimed its home, and waiting for it has a limit. The socket takes every command. Only fetches are counted, and the further ones wait.

**Cost.** Starts that overlap now share one client. If the first gives up, it ends that client for all of them.

**Tests.** `homes::a_start_does_not_wait_for_one_that_waits_for_the_network` and `homes::any_number_of_fetches_wait_and_the_status_is_still_given`.
