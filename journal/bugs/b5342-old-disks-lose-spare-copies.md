# B5342: spare copies that went with an old disk were not given again

**Found by** a model tester, who put six of 40 holders back to a backup. Over a third of the newer blocks stayed a copy short.

**Cause.** Only a disk with no bookmark counted as emptied.

**Fix** (`spares/old_disk.rs`). A holder also reports the loss if repair has brought it a quarter of its blocks as missing copies, or if its bookmark is three days older than most others'. Blocks that it merely missed come as moves from fallbacks, and do not count (B5008).

**Cost.** A holder that was off for three days counts as having lost its copies.

**Left.** A younger disk that lacks few blocks is not noticed. It has lost under about a third of its copies, which the timetable replaces.

**Test.** `raids::lifetime::b5342_…`.
