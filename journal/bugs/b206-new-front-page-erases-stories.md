# B206: a new front page erased the last one's kept stories

**Found by** the second tester of the clients, a model.

**Cause.** The former front page was unfollowed, so the next save wiped its entries and stories.

**Fix.** In a home that keeps, it becomes an ordinary follow, also if it changed while the client was stopped.

**Cost.** Such a reader hears the former front page until they unfollow it. If its secret was stolen, its owner must close it.

**Test.** Simulator, `feeds::keeping::a_new_front_page_erases_no_kept_story_of_the_last`.

**Second fix.** As the third home tester, a model, found, unfollowing the new front page before the passphrase still dropped the former one. Only unfollowing that one does now. The same test shows it.
