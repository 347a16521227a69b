# B1340, B1344: the site's zip swapped names, and a save from a zip started over

**Found by** a model tester.

**How it showed.** `memo_ 1.txt` held the bytes of `memo: 1.txt`, and two folders with names in CP1251 became one, under "Verified". After an outage, a save from inside a zip began again at 0.

**Cause.** Whole paths were made legal in the list's order, and only files were kept apart. Members were read by a call that fails in an outage, where the download's own cursor waits.

**Fix.** Names are given folder by folder, exact ones first, and each change is listed. A member's packed bytes come through the cursor, so not even a part of one is lost. Retrying the failed call would have fetched up to 128 MiB again.

**Tests.** Those in `reading/src/zip_names.rs`, and `a_download_from_a_zip_outlasts_an_outage_and_lists_changed_names`.
