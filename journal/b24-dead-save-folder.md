# B24: a dead disk that the page once saved to hung every fetch

**Found by** the client tester, a model.

**How it showed.** With a frozen FUSE disk among the remembered save folders, a fetch of 6 bytes to a healthy disk had not ended after 150 s.

**Cause.** Every save listed those folders for pieces to take over, with no limit, on one of the client's eight threads for disks.

**Fix.** Each folder is listed on a thread of its own, one at most, and is passed over once that has taken 8 s.

**Cost.** The first fetch after a disk dies waits 8 s. Pieces on a disk that is slower than that are fetched again.

**Second fix.** A fetch *to* a dead disk still waited without end, and eight of them held every thread. Now a job on the output's disk fails after 60 s, and a last flush after a further second for each 100 KB and each entry. A client's job that has waited a second behind stuck threads gets a thread of its own. Asking the disk for its free space, as a sign of life, was dropped: a frozen local disk answers that.

**Cost.** Each failed fetch leaves a thread until the disk answers. A flush that outlasts its limit may still deliver the right file after the error.

**Tests.** In `delivery`: `a_dead_folder_that_the_page_once_saved_in_holds_up_no_save`, `saves_to_a_dead_disk_hold_up_no_save_to_another` and `a_save_to_a_dead_disk_fails_with_its_cause_and_can_be_repeated`.
