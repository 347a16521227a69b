# B1843: the home of a failed post moves it, although another home has had it confirmed

**Found by** a model tester, from reading.

**How it shows.** After [B1241](b1241-repeat-from-another-home.md), the first home repeats its post too. It prints 3, where the other home was told 2. Followers list the entry once, as 3.

**Cause.** A repeat's notice does not say which entry it was of, so the first home has only its checkpoint to go by.

**Tried.** Moving an entry only while no later notice has joined the branches. The number then stayed. But any post or repeat joins them, so after a repeat of the rival entry the failed post was confirmed as 2 from its own home. That breaks FEED4 in a likelier case, so it was undone.

**Fix.** That of B1241: the other home is refused, so only one number is ever printed. [B2120](b2120-two-stranded-posts.md) was what was left.

**Test.** `feeds::repeats::two_homes_that_repeat_…`.
