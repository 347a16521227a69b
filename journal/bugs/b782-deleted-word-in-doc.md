# B782: a deleted word in a .doc runs into its replacement

**Found by** a model, before 0.6 was released.

**How it showed.** It was not found, and the file was counted.

**Cause.** The library marks no boundary between runs.

**Fix.** `office/word97` reads the characters and their settings itself.

**What failed.** The first version, like the library, missed a form's chosen entry, which lies in another stream.

**Test.** `no_note_or_box_hides_a_word_or_cuts_a_phrase` in `document/tests/saved/`.
