# B573: a steward that was lost before the upgrade took its stops along

**Found by** a review of the tests that 0.6 changed, by a model.

**Cause.** 0.5 kept every steward's signature on a stop, and 0.6 passed over those records.

**Fix.** Ledgers keep them and show them to the other stewards. Each votes for a stop that a majority had signed. 0.6 dropped the records when it rewrote a ledger, at the latest at a period's end, and nothing can bring those back.

**Tests.** `catching_up::a_stop_from_0_5_outlives_…`.
