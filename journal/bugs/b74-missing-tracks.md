# B74: a video's picture or sound was left out unsaid, and some dialogs were untrue

**Found by** a tester of the page, a model.

| What | Cause | Fix |
|---|---|---|
| A video played as sound only, or silently | Browsers skip a track that they cannot decode, with no error | The page says that no picture or no sound is played. It cannot tell whether the file has any, and says so |
| A cut JPEG or PNG showed its top half | The same | The page reads the file's last 64 KiB, and says if the picture's end is not there |
| The Stop dialog said that locked follows are forgotten | It tested for "not unlocked" | It tests for "not kept" |
| Cancel deleted an earlier run's bytes unasked | It skipped the question if this run had brought nothing | A save always asks |

A damaged key left the last file's card in view. It now closes it (`a_damaged_key_closes_the_last_card`).

**Kept.** A right-to-left mark in a name is shown as an escape, which is what keeps a name from posing as another.

**Test.** The browser case `a_cut_picture_and_a_missing_track_are_named`. The missing sound and the two dialogs have none.
