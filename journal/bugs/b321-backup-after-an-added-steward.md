# B321: a backup of a home lost its allowance after a steward was added

**Found by** the stewards' tester, a model. A home was backed up, spent a token, and had the rest signed by an added steward. The backup then had no token, or only ones that stood out.

**Cause.** The wallet called a batch new if it had fewer signers than today's majority. Once the majority had grown, old tokens were sent as new, so the steward did not remember each one (B270).

**Fix** (`wallet/round.rs`). The wallet records that a batch has had a majority, in the same write as the signatures.

**Not chosen.** Counting against the smallest majority there has ever been would call a half-signed new batch old, and the stewards would not count it against other homes.

**Cost.** One small record in `saved-tokens` for each batch.

**Still open.** A batch that 0.4 completed has no such record, so the bug lasts until its period ends.

**First try.** The record had a write of its own. With it, `passes::circuits::only_a_stripes_own_name_is_shown_to_two_couriers` found bytes of a `look_up` at two couriers. With one write that test passes. Which bytes they were was not found out, and that may be a bug of look-ups.

**Tests.** In `passes::claims`: `a_backup_keeps_its_tokens_although_the_majority_has_grown`, which failed before, and `known_bug_b321_…`.
