# B381: `stories --new` left out entries that were posted after the follow

**Found by** the seventh tester of the clients, a model, who followed six feeds at once.

**Cause.** Whatever a feed's first lookup found counted as old, and that lookup can come minutes after the follow, or in a later run. Only a follow that was made before the passphrase had a time.

**Fix.** Every follow has its time, and later editions are new. Until the feed has been read, the time is kept in the padding of the follows' file, which 0.4 passes over.

**Cost.** An entry that was posted just before the follow is new too, if its edition comes after. The encrypted file holds the time of a follow for a while.

**Test.** `keeping::entries_are_new_since_a_follow_whose_feed_was_not_read_before_the_stop`. An older test now waits for the edition of the entry that it calls old.
