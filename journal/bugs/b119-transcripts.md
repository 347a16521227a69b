# B119: a Markdown transcript lost or moved one-word answers

**Found by** the viewer tester, a model, while trying to break the fixes.

**Cause.** CommonMark reads `[Witness]: No.` as a link's definition, and keeps one for each label. The fix of B72 showed that one at the end, under another question.

**Fix.** Such a line is escaped where it stands, unless its first word looks like an address. An unused definition of a real address still goes to the end.

**Shown by** `lists_formulas_and_styles_keep_their_meaning`.

**That was not enough,** as a tester of the client, a model, found. An answer with `:` or `/`, or in a numbered list, still vanishes or moves.

**Second fix.** Guessing from a line's look was the mistake. The parser's events cover all of the source except definitions, so what lies between them is shown where it stands, unless a link uses it. A `[Witness]` that starts a line before a colon is no use. Tests: `a_transcript_keeps_each_answer_in_its_place`, and more shapes in `every_word_of_a_markdown_file_is_shown`.

**Third fix.** The second caused three bugs, which the third viewer tester, a model, found. `[10:02][Witness]` counted as a use, `[a]: #methods` was no address, and the parser's events leave out a task's mark and a link's `[]`, which came out as text. Any link now uses a definition only if that looks like an address and no colon follows. Test: `brackets_are_links_or_text_as_they_were_meant`.
