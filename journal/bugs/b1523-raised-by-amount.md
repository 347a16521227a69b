# B1523: digits raised by a set amount show flat

**Found by** a model tester, before 0.7.

**How it showed.** `10⁶ to Orlov²` showed as `106 to Orlov2` in docx and doc, and "Orlov" was missed.

**Cause.** Word has two ways to raise text, and one was read. In doc, no style's look was read at all.

**Fix.** Both ways are read, from the text and from its styles. Lowered letters are marked like raised ones, a note with its own mark takes no number, and a docx run in the font Symbol shows its Greek.

**Test.** `text_is_marked_however_it_was_moved_struck_or_hidden` in `document/tests/saved/`.
