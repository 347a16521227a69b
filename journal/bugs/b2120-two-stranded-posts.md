# B2120: after two stranded posts, a repeat moved a confirmed entry

**Found by** the model that fixed [B1843](b1843-first-home-moves-a-repeated-entry.md), from reading, and shown in the simulator.

**How it shows.** Posts A and B both fail as entry 2. Another home has A confirmed as 2, while nothing shares that. B's notice turns up, and A's first home repeats it and prints 3. Followers list A once, as 3.

**Cause.** A checkpoint says only that its own home saw no confirmation.

**Fix.** No repeat moves an entry, and the checkpoint is no longer asked. Only the command that put an entry under a shared number moves it, as one that has lost its turn must. The first home is now refused like any other, and the entry stays 2.

**Turned down.** Moving only an entry that came in by the home's own page. That ends both reported cases, but not the one where its notice turns up alone and another home then repeats it.

**Cost.** A post that failed, lost its number and then turned up is no longer finished by running it again. The error names the correction that gives it a number of its own.

**What is left.** The refusal ([B2521](b2521-repeat-is-refused.md)), and a command that is still running ([B2520](b2520-stalled-post-moves.md)).

**Tests.** `feeds::repeats::a_repeat_does_not_move_…`, and `so_is_the_home_where_the_post_failed`.
