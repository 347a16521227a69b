# B1343: "Erase that" left a bridge's line on the disk

**Found by** a model tester of the clients.

**How it showed.** After a normal quit, a live file of Chromium's profile held the whole line.

**Cause.** Clearing a store only adds marks to its log.

**Fix.** The database is deleted as well.

**Tests.** `erasing_stops_the_other_tabs` searches the profile.
