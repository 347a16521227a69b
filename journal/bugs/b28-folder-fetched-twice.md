# B28: a folder that had wholly arrived was fetched again

**Found by** the client tester, a model.

**How it showed.** After a kill while the files were being named, each repeat failed with "disk full" on a disk that fits the folder once.

**Cause.** A resume looked only for numbered files, and deleted the named ones after the new download.

**Fix.** It first goes through the same names, and gives each file its number back. A wrong guess is harmless, since every piece is verified.

**Cost.** None.

**Test.** `delivery::a_folder_whose_naming_failed_is_not_fetched_again`.
