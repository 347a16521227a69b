# B32: approving a server erased a revocation

**Found by** the operators tester, a model. A steward revoked a seized server and approved a newcomer. `second` then said "All are in force", with the seized server still in, or offered to admit it again.

**Cause.** The newcomer took the revoked entry's place, and `second` read a missing entry as "not decided yet".

**Fix.** A revocation keeps its place until it is 30 days old and no list has the server. A new steward copies the revocations that still matter. `second` never offers an admission that any steward has revoked.
A server that is admitted again gets a new salt, so the old vote of a steward that was away does not count for it. `revoke` also works on a steward that never listed the server.

**Cost.** Lists carry a month of revoked entries, at about 65 bytes each. Revocations that 0.4 erased are gone: such a server shows as `minority` in `status`, and the steward that lists it should revoke it.

**Tests.** `stewards::decisions`: `approving_a_newcomer_keeps_a_revocation_that_waits` and `a_steward_that_was_away_does_not_bring_a_revoked_server_back`. Both, and the model, fail if places are reused as before.

**Turned down.** Keeping revocations for ever would fill a list of 8,192 in seven months at 3,000 servers and a quarter replaced each month (calculated).
