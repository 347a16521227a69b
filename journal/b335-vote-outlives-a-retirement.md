# B335: a steward's vote to revoke a retired holder outlives the retirement (open)

**Found by** the fifth repair tester, a model, as part of B331.

**How it shows.** A retired holder is switched off and dropped. Only one steward remembers its farewell, and votes to revoke it. The volunteer takes the retirement back. The vote stays, so one other steward's word revokes the server.

**Cause.** The steward stops watching once it has voted, and its list does not say whether a person ordered the vote.

**Not tried,** for lack of time. Taking the vote back must not undo one that a person ordered, nor one that is in force.

**Test.** `stewards::leavers::known_bug_b335_a_lone_vote_is_taken_back_when_the_holder_serves_again`.
