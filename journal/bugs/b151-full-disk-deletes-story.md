# B151: a full disk still deleted a kept story

**Found by** the home tester, a model, after the fix of [B56](b56-kill-loses-stories.md). With the disk kept full while the follows changed, one of four stories was gone after a silent stop.

**Cause.** A full disk cuts the file to the last page in use. The next save counted each story by the most that it could take, which can be a page more than it does. So the oldest seemed not to fit, and was wiped.
B56's test cut the file but never saved again.

**Fix.** A story that is in the file counts by its pages. It costs nothing.

**Test.** In the SDK, `a_file_that_was_cut_to_its_stories_keeps_them_at_the_next_save`.
