# B14: a fetch delivered another fetch's unfinished file

**Found by** the client tester, a model.

**How it showed.** The output's folder was deleted and made anew during a fetch, and the fetch was repeated. The first command exited 0, and 24 of the file's 31 pieces were zeros.

**Cause.** The file was written through a handle and renamed by its path. The second fetch had made a new file at that path.

**Fix.** `FolderLock` holds the hidden folder open, and every open, rename and flush of a save starts from that handle (`openat`, `renameat`). A fetch whose folder is gone fails and says so, and it does not
remove the folder that took its path. On Windows the lock's file is now opened without sharing, which pins the folder. Disks without `flock` get a lock inside the process. That is enough, since only one client can work out the folder's name.

Comparing inode numbers before each rename was rejected: it leaves a gap, and FAT and FUSE make those numbers up anew for files that are not open.

**Cost.** None. The Windows code is type-checked, and has not been run.

**Test.** `delivery::a_fetch_whose_folder_is_made_anew_delivers_nothing_of_the_next_fetch`.
