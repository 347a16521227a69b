# B3960: a document with a table took the page's direction

**Seen** in a screenshot at phone width. In the Persian page an English report's lines ended on the left, as in ".knew", and its table's columns ran from right to left.

**Cause.** A preview gives each paragraph its own direction with `unicode-bidi: plaintext`, which is not inherited. A text with a table is built inside one more element, which lacked it.

**Fix.** That element has the rule too, and takes its direction from the document's first letters. So a Persian document's table also runs from right to left in the English page.

**Test.** `the_marks_of_a_preview_follow_the_language`, in `scripts/browsing/office.py`, checks the columns' order.
