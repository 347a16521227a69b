# K46: one wrong date revoked servers, or kept them for ever

**Found by** the developers, models, and as a lead by the operators tester, a model. A steward whose date jumped 30 days revoked every server that had been silent for an hour. After the date was put right, its versions stayed
ahead, and it never revoked any.

**Cause.** Both read an entry's version as a date, and compared it with the steward's own clock.

**Fix.** A month must have passed by the steward's clock and by a majority's. While versions are ahead of the date, the steward notes each day how far its own has come (`steward/calendar.rs`).
Second addresses and old revocations expire by the same rule.

**Cost.** A new field in `records.json`. A restore can delay a revocation by a month. If most stewards' dates jump together, only the timed hour guards the servers, as before.

**Test.** `stewards::decisions::a_month_of_silence_is_counted_by_most_clocks_even_after_a_wrong_date`, which fails without either part.
