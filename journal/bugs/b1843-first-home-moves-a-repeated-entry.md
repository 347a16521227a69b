# B1843: the home of a failed post moves it, although another home has had it confirmed (open)

**Found by** a model tester, from reading.

**How it shows.** After [B1241](b1241-repeat-from-another-home.md), the first home repeats its post too. It prints 3, where the other home was told 2. Followers list the entry once, as 3.

**Cause.** A repeat's notice does not say which entry it was of, so the first home has only its checkpoint to go by.

**Tried.** Moving an entry only while no later notice has joined the branches. The number then stayed. But any post or repeat joins them, so after a repeat of the rival entry the failed post was confirmed as 2 from its own home. That breaks FEED4 in a likelier case, so it was undone.
A fix needs pages that record repeats, and a repeat would then cost a token.

**Test.** `feeds::repeats::known_bug_b1843_…`.
