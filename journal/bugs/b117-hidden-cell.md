# B117: a hidden cell put figures under the wrong heading

**Found by** the viewer tester, a model, while trying to break the fixes.

**Cause.** The fix of B72 put its notice straight into the row, where it took a column.

**Fix.** Hidden cells and rows are dropped as a browser drops them, and the notice goes under the article. A cell that is only invisible keeps its place.

**Shown by** `lists_formulas_and_styles_keep_their_meaning`.

**That was not enough,** as a tester of the client, a model, found. A row or list item with `visibility:hidden` is dropped, which shifts the cells under a `rowspan`, or the numbers. 0.4 showed them.

**Second fix.** An invisible element stays, as in a browser, and only its text gives way to a notice. Test: `styles_shift_no_figure`.
