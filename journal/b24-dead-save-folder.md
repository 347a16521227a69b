# B24: a dead disk that the page once saved to hung every fetch

**Found by** the client tester, a model.

**How it showed.** With a frozen FUSE disk among the remembered save folders, a fetch of 6 bytes to a healthy disk had not ended after 150 s.

**Cause.** Every save listed those folders for pieces to take over, with no limit, on one of the client's eight threads for disks.

**Fix.** Each folder is listed on a thread of its own, one at most, and is passed over once that has taken 8 s.

**Cost.** The first fetch after a disk dies waits 8 s. Pieces on a disk that is slower than that are fetched again.

**Still open.** A fetch *to* a dead disk waits for it without end, and holds one of the eight threads. Eight of them hold up all other work on disks.

**Tests.** `delivery::a_dead_folder_that_the_page_once_saved_in_holds_up_no_save`, and `delivery::known_bug_b24_saves_to_a_dead_disk_hold_up_no_save_to_another`, which is expected to fail.
