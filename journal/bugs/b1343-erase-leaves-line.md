# B1343: "Erase that" left a bridge's line on the disk

**Found by** a model tester of the clients.

**How it showed.** After a normal quit, a live file of Chromium's profile held the whole line.

**Cause.** Clearing a store only adds marks to its log.

**Tried, and undone.** Deleting the database. My test passed, but only because Chromium had compressed the line into another file, where a tester found it whole. It also caused B1500.

**Fix.** Where the browser has storage buckets, as Chromium does, the database lies in one, and erasing deletes the bucket's folder. What 0.6 stored is moved there.
Sealing the records under a key in a file was not tried: the browser's ciphers cannot be awaited inside a transaction.

**Limits.** What 0.6 wrote stays in the old log, and a deleted file stays on the disk until it is overwritten. The page still says to clear the site's data too.

**Tests.** `erasing_leaves_no_bridge_in_chromiums_files`, which looks for pieces of the line and was an expected failure, and `bridges_that_version_0_6_stored_are_used`.
