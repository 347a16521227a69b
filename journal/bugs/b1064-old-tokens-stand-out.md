# B1064: every token from 0.5 stood out after the upgrade

**Found by** the operators' tester, a model. One steward had accepted no pass on 0.5, and refused to sign old tokens on 0.6.

**Cause.** With no keys in its ledger, it took it that nothing was issued before 0.6. Only a new or restored steward asked the others.

**Fix.** Every steward asks ([catching-up.md](../catching-up.md)).

**Tests.** `catching_up::a_steward_that_had_no_token_keys_on_0_5_…`.
