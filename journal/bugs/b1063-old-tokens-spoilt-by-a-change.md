# B1063: tokens from 0.5 were spoilt by a change of stewards

**Found by** the operators' tester, a model. A home drew on 0.5 while C was down. After the upgrade the pass was lowered or stopped and A was replaced, and the home had nothing.

**Cause.** Beyond the present allowance, old tokens are signed only up to a count that two stewards vouch for. C never copied that count, and A had gone.

**Fix.** Every steward copies it at its first start ([catching-up.md](../catching-up.md)).

**What is left.** If the second steward that counted a draw stays down from before the upgrade until the first has left, only one word remains. One word must not issue tokens.

**Tests.** `catching_up::tokens_from_0_5_outlive_…`.
