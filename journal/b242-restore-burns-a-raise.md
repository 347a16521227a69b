# B242 and B243: a restore cost the only home part of a raise

**Found by** the third stewards' tester, a model. A steward missed a draw of 4 tokens and was restored. After raises to 8 and 16, the second drawn with another steward down, the home had 12 tokens and a warning of another home.

**Cause.** The restored steward copies the count of 4. After a raise it counts those 4 again as it signs them, and makes up for it by signing the last 4 new ones uncounted.
Since B39's fix the client took that for a new steward's undercount, and saved a count of 12 under an allowance of 8. With a steward down, it then had the other one catch up with throwaway tokens.

**Partial fix (B242).** The client's correction never takes a count past the allowance. There, a steward signs only what it has counted before. No format changes.
That mends the simulator's version of the steps. **The tester's script, with real programs, still ended with 12 tokens in three runs of three**, for a reason that was not found.

**Open (B243).** If a steward is down at the first draw after the restore and a raise, the client sees the double count before it is made up for, and loses as many tokens as the restored steward missed, for that period. This is older than B39's fix.
A steward cannot tell an old token from a new one, so spending what it owes first would leave a new home's tokens uncounted. A fix needs the client to say, or remember, which tokens it had signed again. None was tried.

**Tests.** `passes::restores::a_restore_costs_the_only_home_no_part_of_a_later_raise`, and `known_bug_b243_…` beside it.
