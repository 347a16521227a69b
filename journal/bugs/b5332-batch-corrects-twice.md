# B5332: one step of posts could repeat a post or hide a correction

**Found by** the clients tester, a model: `post_all` took two corrections of one entry, and listed a post twice.

**Cause.** A step was checked against the feed, but not against itself.

**Fix.** Such a step is refused before anything is read or paid, with the places of both posts.

**Cost.** None.

**Test.** `sdk::b5332_…`.
