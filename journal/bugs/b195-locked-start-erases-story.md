# B195: a restart erased a newer kept story for an older one

**Found by** the second tester of the clients, a model. The passphrase was given a little after the start.

**Cause.** While the kept stories were locked the memory was empty, so older stories were fetched, which [B152](b152-older-story-erases-newer.md)'s rule would have left. After the passphrase they counted as arrived, and took the room of newer kept ones.

**Fix.** When kept stories come back, those that came before them are judged by the same rule as if they had not arrived.

**Cost.** Such a story is fetched again if it is opened.

**Test.** Simulator, `feeds::keeping::an_older_story_that_came_before_the_passphrase_erases_no_kept_one`.
