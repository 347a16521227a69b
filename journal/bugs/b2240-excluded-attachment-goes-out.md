# B2240: `--exclude` let out an attachment of that name

**Found by** a model tester, on real processes.

**How it showed.** A Maildir in a tar, `Inbox.xz`, a mail saved as text, and an attachment named with its folders were all published with the excluded file inside.

**Cause.** Mail was known by its name's ending. Three rounds of fixes (B1503, B1940, B1980) had each lengthened that list.

**Fix.** With a bare pattern, every file is unpacked by its content, as the search for secrets does, and each attachment's header is read wherever it lies.

**Cost.** One more reading of the folder, only with a bare pattern.

**Test.** `excluding::b2240_…`. What a tester then found is B2302 and B2304.
