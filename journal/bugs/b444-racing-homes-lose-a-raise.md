# B444: homes that draw at once while a steward is down can lose a raise (open)

**Found by** the eighth stewards' tester, a model. With the first steward down, a pass with three running homes was raised, and all refreshed at once. In 4 of 12 passes the raise was lost: 48 of 156 tokens, also after the steward returned. Before B325's fix it was 5 of 9.

**Likely cause,** not confirmed. With a steward down, `drawn()` in `wallet/round.rs` is the higher of two counts. `tell_the_sum` gives that to the second steward, which then refuses another home's half-signed batch.

**Not tried,** for lack of time. Telling the sum is what keeps homes within one allowance. There is no test yet.
