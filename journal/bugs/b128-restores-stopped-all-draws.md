# B128, B132 and B154: restores stopped all draws, or lost counts

**Found by** the roster tester and the posting tester, both models. After an upgrade from 0.4, one restore made every draw stand out (B154), and two stopped all draws for the period. So did two restores at once in any network.
[B39's fix](b39-restored-ledgers.md) caused it.

**Cause.** A steward that had lost one of 0.4's random keys kept it listed and signed nothing. One that had lost its counts waited for stewards who had lost theirs too.

**Fix.** The lost key stays listed only until the counts are back. The steward then lists a new key and signs reporters' tokens again, as a new steward does. It stops waiting for counts once every other steward has answered.

**B132.** A restored steward that had not been given the passes yet handed on an empty ledger as whole, so a second restore doubled an allowance. Its pages now hold every count.

**Cost.** This undoes part of B39's fix, since a month without tokens is worse than one allowance too many. If every steward that counted a draw loses its ledger at once, the pass can draw that much again
(`known_bug_b39_stewards_that_are_all_restored_at_once_issue_only_what_is_left`). A steward whose key changed has a new steward's limit, B106.

**Tests.** `passes::restores`: `a_new_pass_draws_after_stewards_have_lost_their_keys_and_counts` and `a_restored_steward_hands_on_its_counts_before_it_is_given_the_passes`.
`restored_stewards_keep_old_tokens_good_and_issue_only_what_is_left` had demanded that nothing is drawn once all three are restored, which was this bug.
