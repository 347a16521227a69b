# B24: a dead disk that the page once saved to hung every fetch

**Found by** the client tester, a model.

**How it showed.** With a frozen FUSE disk among the remembered save folders, a fetch of 6 bytes to a healthy disk had not ended after 150 s.

**Cause.** Every save listed those folders for pieces to take over, with no limit, on one of the client's eight threads for disks.

**Fix.** Each folder is listed on a thread of its own, one at most, and is passed over once that has taken 8 s.

**Cost.** The first fetch after a disk dies waits 8 s. Pieces on a disk that is slower than that are fetched again.

**Second fix.** A fetch *to* a dead disk still waited without end, and eight of them held every thread. A client's job that has waited a second behind stuck threads now gets a thread of its own.

**A wrong try.** Each job on the output's disk got 60 s. The third home tester, a model, showed that this failed fetches to a healthy but slow share, and those of a client that had been frozen. No limit on a job's time can tell slow from dead.

**Third fix.** A save that stands still asks its disk for its free space and a listing, and fails only if neither that nor the save moves for a minute. The same tester found that cancelling a fetch to a dead share froze the client, which closed the files on its only thread. Another thread does that now.

**Cost.** Each failed fetch leaves two threads until the disk answers.

**Fourth fix.** A local disk that is frozen answers both questions from memory, so a fetch to it still waited. The save now also asks it to remove a folder that does not exist. Linux waits for the thaw before it looks for the name, and nothing is written.

**Tests.** In `delivery`: `a_dead_folder_that_the_page_once_saved_in_holds_up_no_save`, `saves_to_a_dead_disk_hold_up_no_save_to_another`, `a_save_to_a_dead_disk_fails_with_its_cause_and_can_be_repeated`, `a_save_to_a_frozen_disk_fails_although_that_can_be_read`, `a_save_waits_for_a_disk_that_is_slow_but_answers` and `cancelling_a_save_does_not_wait_for_its_disk`.
