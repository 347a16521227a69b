# B197: `stories --new` omitted entries of a feed that was followed before the passphrase

**Found by** the second tester of the clients, a model.

**Cause.** `kept-changes` held only the address, so at the next start all that the feed had by then counted as old.

**Fix.** A change's padding now begins with its time, and later editions are new. Version 0.4 never reads the padding, so files open both ways.

**Limit.** It goes by the reader's clock, since a locked file can take no entries.

**Turned down.** Calling all of such a feed's entries new needs no time, but lists a whole archive.

**Test.** End to end, `keeping::entries_are_new_since_a_follow_that_was_made_before_the_passphrase`.
