# B22: `--force` opened a file with an access list to others

**Found by** the client tester, a model.

**How it showed.** A file that was private but for one colleague became readable to its group. A file that had been taken off its folder's default list got that list back.

**Cause.** Only the mode was compared. With a list, the group's bits are the list's mask.

**Fix.** A file that replaces another drops the list that it inherited. If the old one had a list, the new one is for its owner alone.

**Cost.** The colleague must be let in again. Only Linux's POSIX lists are seen, not those of macOS or NFSv4.

**Test.** `saving::replacing_a_file_lets_in_nobody_whom_access_lists_kept_out`.

## Second fix: NFSv4, Windows shares and NTFS under Linux

There every file has a list, so the new file gets the old one's in place of what it inherited. A change of mode can undo such a list. So if the umask asks for less, or the copy fails, the file is for its owner alone, unless the list names nobody.

It was run on ntfs-3g. NFSv4 and SMB could not be mounted, so only the unit tests in `marks.rs` cover them.

**Left.** The lists of macOS and Windows themselves. Nothing was built for them.
On Windows, by reading, the new file keeps its private list, so nobody is let in. On macOS, `fcopyfile` would copy the old file's own entries, but would not drop those that the new one has inherited, and a copied "deny delete" could stop our own rename. That needs a Mac to try it on.
`known_bug_b22_…` compiles and runs only on macOS, since Linux has no such lists.
