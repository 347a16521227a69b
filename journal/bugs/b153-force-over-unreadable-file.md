# B153: `--force` failed over a file that its owner may not read

**Found by** the home tester, a model. Over a file of mode 0200 or 0000, `fetch --force` ended with "Permission denied". 0.4 replaces it. Root does not see it.

**Cause.** The new file gets no permission that the old one lacked. Since the fixes of B14 to B19, it was then opened to read, only to learn whether it is a folder.

**Fix.** `FolderLock::is_file` asks without opening it. It costs nothing.

**Test.** End to end, `saving::force_replaces_a_file_that_its_owner_may_not_read`. Under root, its client runs without the right to pass over permissions.
