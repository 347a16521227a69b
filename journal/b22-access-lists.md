# B22: `--force` opened a file with an access list to others

**Found by** the client tester, a model.

**How it showed.** A file that was private but for one colleague became readable to its group. A file that had been taken off its folder's default list got that list back.

**Cause.** Only the mode was compared. With a list, the group's bits are the list's mask.

**Fix.** A file that replaces another drops the list that it inherited. If the old one had a list, the new one is for its owner alone.

**Cost.** The colleague must be let in again. Only Linux's POSIX lists are seen, not those of macOS or NFSv4.

**Test.** `saving::replacing_a_file_lets_in_nobody_whom_access_lists_kept_out`.
