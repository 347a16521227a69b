# B1940 to B1942: the fixes to `--exclude` still let files out

**Found by** a model tester of the fixes.

**How it showed.** The error advised `/**/a [1].txt`, which fitted nothing, so the file was published. A mailbox in a tar, a split or damaged tar, and names in three more code pages passed too.

**Cause.** A name fitted itself only as the whole pattern. A tar's listing counted as complete however it ended. And my list of code pages could never be complete.

**Fix.** A name also fits itself after `/**/`. A tar is listed only if it ends well and holds no mail. The list of code pages is deleted: any name that may be a guess stops a bare pattern with letters outside ASCII.

**Left.** An archive inside a zip or mail is known only by its name.

**Tests.** `excluding::b1503_…` and `b1730_…`.
