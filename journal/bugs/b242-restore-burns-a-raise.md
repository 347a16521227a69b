# B242 and B243: a restore cost the only home part of a raise

**Found by** the third stewards' tester, a model. A steward missed a draw of 4 tokens and was restored. After raises to 8 and 16, the second drawn with another steward down, the home had 12 tokens and a warning of another home.

**Cause.** The restored steward copies the count of 4. After a raise it counts those 4 again as it signs them, and makes up for it by signing the last 4 new ones uncounted.
Since B39's fix the client took that for a new steward's undercount, and saved a count of 12 under an allowance of 8. With a steward down, it then had the other one catch up with throwaway tokens.

**Partial fix (B242).** The client's correction never takes a count past the allowance. There, a steward signs only what it has counted before. No format changes.
That mends the simulator's version of the steps. **The tester's script, with real programs, still ended with 12 tokens in three runs of three**, for a reason that was not found.

**Open (B243).** If a steward is down at the first draw after the restore and a raise, the client sees the double count before it is made up for, and loses as many tokens as the restored steward missed, for that period. This is older than B39's fix.
A steward cannot tell an old token from a new one, so spending what it owes first would leave a new home's tokens uncounted. A fix needs the client to say, or remember, which tokens it had signed again. None was tried.

**Tests.** `passes::restores::a_restore_costs_the_only_home_no_part_of_a_later_raise`, and `known_bug_b243_…` beside it.

## Both fixed: the client says where its tokens lie

**Why the script still failed.** It depends on the machine's speed: if the steward is killed before it has listed its token keys, it has no counts to lose, and the script passes on any build. With 20 s more there, it failed three runs of three.
The client's corrections were guesses at what a count meant, and each was right for only some orders of events.

**Fix** (`mint/counting.rs`, `wallet/round.rs`). A request carries a claim: how many tokens the pass had drawn before this batch, and whether a majority have signed it yet. The wallet saves that number with the batch.
A steward keeps what it has signed, which bounds any client as before, apart from what the pass has drawn, which is the largest end of a claim. Taking the largest cannot count a token twice. The same change fixes the rest of [B83](b83-shared-pass.md) and part of [B39](b39-restored-ledgers.md).

**Not chosen.** Adding each new batch to the count: two homes that draw at once, or a copied count that has the batch already, would overcount. Trying a claim and falling back: a steward on 0.4 and one that is busy give the same answer.
So a steward says in its reply to the greeting that it reads claims, in a field that 0.4 ignores there.

**Cost.** One new record in `saved-tokens` and one in `passes.ledger`. A steward learns how much a pass drew while it was down, which the others could tell it. With a client or a restored steward on 0.4 the old count applies.

**Tests.** `passes::restores::a_restore_costs_nothing_although_a_steward_is_down_at_the_next_draw` was the known-bug test. `passes::claims` has random histories, and every mix of old and new stewards.
