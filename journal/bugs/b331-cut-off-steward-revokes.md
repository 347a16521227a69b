# B331: a steward whose own line was down revoked a retired holder that was running

**Found by** the fifth repair tester, a model. It came with the revoking of retired holders, and was never released.

**How it showed.** Two stewards each lost their line for a while, at different times. The server was then revoked, although it had answered all along.

**Cause.** The steward went by its own unanswered probes alone.

**Fix.** It also waits until the roster has dropped the server, which takes a majority at one time, and until it trusts its own line.
That trust alone would not do, since a steward of three servers never doubts itself.

**Cost.** If over a quarter of the servers are switched off at once, retired ones are revoked only when they are dropped: after 15 minutes, or by hand if half are off.

**Test.** `stewards::leavers::stewards_whose_own_lines_are_down_do_not_revoke_a_retired_holder_that_runs`, which failed before.
