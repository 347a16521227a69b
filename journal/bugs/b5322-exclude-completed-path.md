# B5322: `--exclude` with the path that a shell completes fitted nothing

**Found by** the clients tester, a model: `publish docs/leak --exclude docs/leak/sources.txt` warned, and published the file.

**Cause.** An entry was spelled only from the folder's real path and from its parent.

**Fix.** Each start of a pattern that names a folder is resolved once, through `..` and links, and entries below it are also spelled from there.

**Cost.** None. A wildcard in the first name, as in `*/leak/a` from three levels up, is not resolved, and gets the warning.

**Test.** `excluding::b5322_…`.
