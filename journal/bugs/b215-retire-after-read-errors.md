# B215: `server retire` said that it had nothing more to give after passing read errors

**Found by** the second history tester, a model. The disk failed reads for 3 s. The command exited 0 while last copies were intact on it.

**Cause.** A slot that cannot be read is unlisted, and was tried again only when its block arrived or the server restarted. A retiring server takes no blocks, and the command counted only listed ones.

**Fix.** A retiring server that has stopped making progress tries those slots every 10 s, and hands over what it can read. The command waits while there are any, by the new gauge `holder_unreadable_blocks`, and fails after a minute.
A guard's drain had the same mistake, and now tries them before it empties its store.

**Cost.** With a sector that stays unreadable, the command now exits 1 and says why. It used to exit 0 with a warning.

**Test.** `repair::retiring::blocks_that_could_not_be_read_for_a_while_are_still_handed_over`. The command's own wait has no test.
