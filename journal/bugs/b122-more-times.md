# B122: some times and a mail program were unlisted in checked files

**Found by** the viewer tester, a model, while trying to break the fixes.

**Cause.** XMP's `exif:` and `tiff:` times counted as settings, a comment's creation and gzip's time were never read, and `MIME-Version` was hidden whole.

**Fix.** All are listed. Only the first member of a gzip file gives its time.

**Shown by** `spellings::times_are_listed` and `spellings::numbers_are_listed`.
