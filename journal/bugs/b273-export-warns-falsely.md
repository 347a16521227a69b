# B273: `steward export` said that nobody could publish

**Found by** the fourth operators' tester, a model, on a network whose seed pass was retired and whose reporters published.

**Cause.** It looked only at unlimited passes.

**Fix.** It warns only if too few stewards list token keys as well, which they do once they know a reporter's pass.

**Test.** End to end: `stewards_issue_raise_and_stop_and_what_a_retired_pass_stored_is_still_repaired`.
