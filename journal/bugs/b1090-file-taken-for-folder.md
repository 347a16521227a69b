# B1090: a zip's file was saved as an empty folder

**Found by** a model tester.

**How it showed.** `給与一覧表` from Japanese Windows became an empty folder, with exit 0, and search did not count it.

**Cause.** The second byte of 表 in Shift JIS is a backslash. The name alone made the entry a folder, and its size was then set to 0.

**Fix.** An entry with content is a file, and so is an empty one whose name ends in such a letter and that has no folder's attribute. Its last sign becomes `_`. Dropping the sign would make it clash with the false folder in `給与一覧表.txt`, and refuse the whole zip. No index had these paths.

**Test.** `an_entry_with_content_is_never_a_folder`.
