# B5320: a cancelled save replaced its output later

**Found by** the clients tester, a model: Ctrl-C came during a flush of 8 s, a second fetch to the same path exited 0, and seconds later the path had the first one's bytes.

**Cause.** The flush and the rename are one blocking job, which outlives the save's future and never asked whether that was still there.

**Fix.** Every file and folder gets its name in `Partial::deliver`, which now stops if the save is gone. Saves to one path take turns at that check and the rename (`saving/naming.rs`), so a rename that had begun ends before a later one begins. The pieces stay for a resume.

**Cost.** None. A cancel that comes during the rename itself still delivers, but never over a later save of this client under the same path.

**Test.** `partial::tests::b5320_…`.
