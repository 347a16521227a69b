# B2026: a token paid again through a keeper that had been off

**Found by** a model tester of the fixes, on real processes.

**How it showed.** One keeper was off when a token paid. It came back while the 24 that knew were away, and the token paid again.

**Cause and fix.** Those of [B1862](b1862-one-empty-keeper-reopens-a-group.md). A keeper that was only cut off may not know of its gap, so closing one takes three.

**Test.** `keepers::a_token_stays_spent_when_the_only_keeper_to_return_was_away_at_the_payment`.
