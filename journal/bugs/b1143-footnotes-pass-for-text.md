# B1143: footnotes pass for text, and 10⁶ reads 106

**Found by** a model tester of 0.6.

**How it showed.** Notes had no marks, and lists no numbers.

**Cause.** The library's plain text drops them all.

**Fix.** Word's XML, Word 97 and OpenDocument are read into one `Draft`, which marks notes in place, counts lists, and spells raised text in Unicode's raised characters.

**Test.** `a_document_marks_deletions_notes_and_raised_digits_where_they_stand` in `document/tests/saved/`.
