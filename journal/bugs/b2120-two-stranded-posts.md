# B2120: after two stranded posts, a repeat can still move a confirmed entry (open)

**Found by** the model that fixed [B1843](b1843-first-home-moves-a-repeated-entry.md), from reading, and shown in the simulator.

**How it shows.** Posts A and B both fail as entry 2. Another home has A confirmed as 2, while nothing shares that. B's notice turns up, and A's first home repeats it and prints 3. Followers list A once, as 3.

**Cause.** A checkpoint says only that its own home saw no confirmation.

**Not tried.** Never moving an entry would end it. But then one stranded post, which is far likelier, could not be finished by running it again.

**Test.** `feeds::repeats::known_bug_b2120_…`.
