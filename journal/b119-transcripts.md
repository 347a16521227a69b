# B119: a Markdown transcript lost or moved one-word answers

**Found by** the viewer tester, a model, while trying to break the fixes.

**Cause.** CommonMark reads `[Witness]: No.` as a link's definition, and keeps one for each label. The fix of B72 showed that one at the end, under another question.

**Fix.** Such a line is escaped where it stands, unless its first word looks like an address. An unused definition of a real address still goes to the end.

**Shown by** `lists_formulas_and_styles_keep_their_meaning`.

**Still open,** as a tester of the client, a model, found. An answer with `:` or `/`, or in a numbered list, still vanishes or moves. That has no test.
