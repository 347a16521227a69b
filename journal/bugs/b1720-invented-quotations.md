# B1720, B1724: search quoted what a document does not say

**Found by** a model tester, on real processes.

**How it showed.** A PDF that calls the minister innocent matched "minister took the bribes", and quoted that. 39 of 50 snippets for hyphenated words were such splices. A struck 900 before 500 read 900500, and deleted text read as valid.

**Cause.** Five places add second readings after a text, and each joined them with a line break, which a phrase may cross. Nothing in the searched text said what was deleted.

**Fix.** `format/src/passages.rs` has marks for the end of a passage and for unseen text. They are no words, so the index's format stays. Phrases and snippets stop at the first, and snippets show the others.

**Turned down.** One label for a whole passage would not have said which figure is struck, and HTML's main text would have needed a break in mid-sentence.

**Tests.** `quotations::b1720_…` and `b1724_…`.
