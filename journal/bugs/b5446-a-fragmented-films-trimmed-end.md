# B5446: the page plays the trimmed end of a fragmented film that also begins between key frames (open)

**Found by** a model tester, in Chromium, with an edit list that was patched by hand. 0.8 does the same.

**Cause, from reading.** Such a film is handed to the browser's own player, which ignores the end of a fragmented film's edit list.

**To try.** Stop the player at the edit's end. No fix has been tried, and there is no test. The summary warns of the footage before it is published (B5281).
