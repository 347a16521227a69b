# B5042: previews give a merged cell to one row, and drop links' addresses (open)

**Found by** a model tester, in Chromium. Neither leaves a mark, in sheets, Word's tables or HTML mail.

**Cause, from reading.** Previews mark only the elements that they list.

**To try.** Make an unknown element a mark by default, and show spans and addresses. No fix has been tried.

**Test.** None.
