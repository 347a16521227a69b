# B29: a first start with `sudo` locked the user out, and a disk with no inodes stopped a start

**Found by** the client tester, a model.

**How it showed.** In a user's folder that held another file, root's start failed, and so did every later one. On a disk with no room for a file, a start could not empty its log.

**Cause.** Root gave its files to the user only in a private folder or one with a `lock`, but the client always ran as the user. The log was emptied by replacing it with a new file.

**Fix.** Root makes the lock and then hands over all of the home's own files, which also mends a home that 0.4 left so. Links are passed over. If the log cannot be replaced, it is cut in place.

**Cost.** None.

**Tests.** `homes::a_first_start_as_root_leaves_a_shared_folder_to_its_user` and `homes::a_disk_with_no_room_for_another_file_does_not_stop_a_start`.
