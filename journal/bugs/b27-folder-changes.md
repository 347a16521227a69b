# B27: a folder that gained or lost an entry got a key

**Found by** the client tester, a model.

**How it showed.** An empty subfolder named after a source was deleted, and a file added, 14 s before the end. The key gave the old folder.

**Cause.** The last look read the surveyed files again, and never listed the folder.

**Fix.** It also lists the folder by the survey's own rules, and names the first entry that differs. Entries that would be skipped do not count, nor does a subfolder that can no longer be listed for want of rights.

**Cost.** One more listing.

**Test.** `publishing::a_folder_that_gains_or_loses_an_entry_has_changed`.
