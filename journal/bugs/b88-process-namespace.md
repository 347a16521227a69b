# B88: commands in a container reported what they had not done

**Found by** the connectors tester, a model.

**How it showed.** From another process namespace, `stop` and `erase` succeeded and left the client online. `start --socks5` said "ready" while every connection stayed direct.

**Cause.** The kernel gives 0 as the id of a lock's owner in another namespace, and that was taken for nobody. A start accepted the status of whichever client answered.

**Fix.** Such an owner counts as running, and an attempt to signal it is an error that says where to go. A start compares the lane, proxy, fast start and pass in the status with what was asked for.

**Cost.** None.

**Tests.** `homes::commands_in_a_container_claim_nothing_that_they_have_not_done` and `homes::a_start_accepts_only_a_client_that_runs_as_was_asked`.
