# B1343: "Erase that" left a bridge's line on the disk

**Found by** a model tester of the clients.

**How it showed.** After a normal quit, a live file of Chromium's profile held the whole line.

**Cause.** Clearing a store only adds marks to its log.

**Tried, and undone.** Deleting the database. My test passed, but only because Chromium had compressed the line into another file, where a tester found it whole. It also caused B1500.

**Left to try.** Keep the records in a storage bucket, or under a key in a file of the origin's, and delete that. Until then the page says that only the browser's own clearing removes every trace.

**Test.** `known_bug_b1343_erasing_leaves_a_bridge_in_chromiums_files`.
