# B1186: an .odt shows deleted text as its opening words (also B1145)

**Found by** a model tester of 0.6.

**How it showed.** Nothing said that it was deleted, and a comment cut a phrase in two.

**Cause.** OpenDocument went through HTML's tag stripper, and it stores deletions before the body.

**Fix.** `office/odf.rs` puts each deletion back in its place, marked, and moves notes after the body.

**What failed.** At first `creation-date` was skipped everywhere as a date of saving, which lost a field of that name in a paragraph.

**Test.** `no_note_or_box_hides_a_word_or_cuts_a_phrase` in `document/tests/saved/`.
