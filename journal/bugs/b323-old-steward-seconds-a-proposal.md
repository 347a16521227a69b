# B323: a steward on 0.4 seconded a proposal to revoke as an admission

**Found by** the stewards' tester, a model. The old steward was down when a server was admitted and revoked. It returned, ran the `second` that `revoke` recommends, and admitted the server.

**Cause.** B37's fix. To 0.4 a proposal is an admission, and a steward looked for old stewards only when it was told to revoke.

**Fix** (`steward/signer.rs`). While it has a proposal it keeps looking, and revokes as soon as it hears one.

**Cost.** One call to each steward every ten seconds while a proposal waits. When an old steward returns, one steward's revocation puts the server out, as it does if the old one was up, and as it did in 0.4 (B37). No list can both keep the vote and read as a revocation to 0.4.

**Left over.** Until the proposer has heard the old steward, as while it is down itself, `second` there still shows an admission (`known_bug_b323_…`).
The other stewards could revoke in its place, but then one steward's proposal would make a majority sign what nobody can take back.

**First try.** The check had a task of its own. With it, `passes::seats::groups_go_on_when_most_holders_return_at_once_or_replace_revoked_ones` left 950 groups unready, although it should make no proposal. The check moved into an existing loop. Why the seats depend on that was not found, and may be a bug of theirs.

**Test.** `stewards::revocations::a_proposal_becomes_a_revocation_when_a_steward_returns_that_cannot_read_it`.
